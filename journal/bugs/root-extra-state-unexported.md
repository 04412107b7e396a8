# An export lacked the root module's extra state

- **Found by:** the independent test of models.
- **Symptom:** It did not load into the module.
- **Cause:** Only a stage's own layers were tested for `get_extra_state`.
- **Fix:** A new job tests the whole module, and is refused as the manual says.
- **Test:** `tests/compute/test_split_models.py`.
