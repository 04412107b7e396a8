# A loop with `enumerate` sets the rate of the last stage only (open)

- **Found by** the independent test of [the guard's last change](loss-sets-rate-of-last-stage.md). A regression of 8354847, before which the job halted.
- **Showed as** an error of 29 updates in stage 0, after a rare branch of the loss had lowered the rate of all named groups.
- **Cause:** `_sets_every_group` matches only a loop whose target is a name and whose iterable is the attribute `param_groups`.
- **Fix:** none was attempted, for lack of time.
- **Test:** `test_rate_that_a_loop_with_enumerate_sets_trains_or_is_refused` in `tests/compute/test_training_loop_code.py`, an expected failure.
