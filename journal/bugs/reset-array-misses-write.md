# A later stage misses a write to an array that it has reset (open)

- **Found by** the independent test of the fix of [array writes](array-write-misses-later-stage.md). A regression of 0fe1b72, before which `check` refused the model.
- **Shows as** an error of 1.29 relative to PyTorch's update. The first layer sets flags in an array attribute, and the last layer zeroes them in every fifth call.
- **Cause:** only changed elements are sent. The first stage never sees the reset, so its next write changes nothing there. `check` finds a reset in each step, but ends before the fifth.
- **Not tried:** refusing a write to an array that outlives `forward` if a later stage reads it. No fix was attempted, for lack of time.
- **Test:** `test_array_that_a_later_stage_resets_trains_or_is_refused`, expected to fail.
