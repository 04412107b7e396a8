# The scheduler ran before the native Adam's update

- **Found by:** the independent test of clients.
- **Symptom:** A scheduler's moving average of the weights lagged by a step.
- **Cause:** The native update needs the scheduler's new state first, to lay out the image.
- **Fix:** It is used only if the scheduler's own code can reach neither the optimizer nor a parameter.
- **Test:** `tests/compute/test_differential.py`: `scheduler_sees_the_update_of_adamw`.
