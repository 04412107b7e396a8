# Saturated holders starve their stage's copies (open)

- **Found by:** the simulator, seed 3731203.
- **Symptom:** A stage with two holders, between stages with six, did not regain its other four within 120 s. Training continued.
- **Cause:** The two holders' links are saturated by the streams of twelve neighbors. A copy takes so long that the step records after it are gone.
- **Fix:** None yet. Limiting the copies to one for each holder did not help.
- **Test:** `simulation/test_saturated_links.py`, `stage_with_two_saturated_holders_regains_its_holders`, is expected to fail.
