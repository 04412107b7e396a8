# `--steps` printed an unproven `--earlier-batches`

- **Found by:** The independent test of the fixes, before a release.
- **Symptom:** A successor with another batch size repeated 40 rows after the printed option was passed.
- **Cause:** The error showed the current size, and the changelog omitted its condition.
- **Fix:** The error asks for the earlier size, and suggests one only if the job's log has all batches.
- **Test:** `test_steps_of_an_unconfirmed_size_stop_until_it_is_stated` in `tests/feed/test_model_updates.py`.
- **Cost:** None.
