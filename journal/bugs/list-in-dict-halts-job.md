# A history list in a dict halted the job

- **Found by** the independent test of models.
- **Showed as** `model_error` after step 50, once `history["loss"]` had 256 KiB.
- **Cause:** only references from attributes became write-only.
- **Fix:** those from dicts do too, also from nested and lazily created ones. Lists that steps create in one dict share the limit.
- **Test:** `test_list_in_a_dict_becomes_write_only` in `tests/compute/test_training_loop_code.py`.
- **Cost:** none.
