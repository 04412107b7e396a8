# Clipping by a global norm was accepted while it was inactive

- **Found by** the independent test of models.
- **Showed as** an error of 1.41 updates, with `clip_grad_norm_` in a step hook.
- **Cause:** the example batch's gradient was below the limit.
- **Fix:** a fourth step raises one parameter's gradient norm to 1e6, and the rates to at least 0.01. Scaling all gradients alike would not show under Adam. An exception in that step refuses nothing.
- **Test:** `test_inactive_clipping_by_a_global_norm_is_refused` in `tests/compute/test_training_loop_code.py`.
- **Cost:** one more step, unless every stage has plain Adam. An update of such a job must move the clipping to `max_gradient_norm`.
