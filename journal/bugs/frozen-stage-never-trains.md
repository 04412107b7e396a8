# A stage that started frozen never trained

- **Found by:** the independent test of models.
- **Symptom:** Its weights stayed constant after it unfroze.
- **Cause:** It had no optimizer.
- **Fix:** It gets one, whose state is created lazily, also at an upgrade.
- **Test:** `tests/compute/test_optimizer_creation.py`.
