# The loss read an untrained copy of another stage's layer

- **Found by** the independent test of models.
- **Showed as** targets from the initial encoder, under `no_grad`, and an error of 0.086 updates after 800 steps.
- **Cause:** only a gradient of such a copy was refused, and two updates at 5e-5 stay within the loss's tolerance.
- **Fix:** after its first step, the acceptance test changes each stage's copies of the parameters that other stages train. Refusing every use would also refuse one that is only logged.
- **Test:** `test_read_of_a_slowly_trained_layer_of_another_stage_is_refused` in `tests/compute/test_training_loop_code.py`.
- **Cost:** none.
