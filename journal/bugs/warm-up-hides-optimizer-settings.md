# A warm-up hid wrong optimizer settings

- **Found by** the independent test of models.
- **Showed as** an accepted job whose stage 0 trained at twice its rate, with layer-wise decay by position.
- **Cause:** the first three updates of a warm-up are below the rounding tolerance of the weights.
- **Fix:** the acceptance test compares each trained parameter's rate, decay, momentum, betas and epsilon with the unsplit optimizer's.
- **Test:** `test_setting_by_position_is_refused_during_a_warm_up` in `tests/compute/test_training_loop_code.py`.
- **Cost:** none.
