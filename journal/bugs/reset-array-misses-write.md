# A later stage missed a write to an array that it had reset

- **Found by** the independent test of the fix of [array writes](array-write-misses-later-stage.md). A regression of 0fe1b72, before which `check` refused the model.
- **Showed as** an error of 1.29 relative to PyTorch's update. The first layer sets flags in an array attribute, and the last layer zeroes them in every fifth call.
- **Cause:** only changed elements are sent. The first stage never sees the reset, so its next write changes nothing there. `check` finds a reset in each step, but ends before the fifth.
- **Fix:** the trial of a split sends no write to an array that shares memory with an attribute of the module. So `check` again refuses a model whose output
  depends on such a write, as before 0fe1b72. Steps still send every change, so no bits change.
- **Open:** a write in a branch that the example batch misses. NumPy does not report a write of an equal value, so the stage cannot tell it from none.
- **Rejected without a trial:** sending every element that differs from its built value would set a flag again that the layer set only once.
  Halting when two stages change one element would stop a model with a scratch array, which the releases train correctly.
  Sending no such write in steps would give a wrong result for an attribute that `forward` refills.
- **Tests:** `test_array_that_a_later_stage_resets_trains_or_is_refused`. `test_rare_write_to_an_array_that_a_later_stage_resets_trains_or_is_refused` is expected to fail.
- **Cost:** the same model without the reset is refused too, since `check` cannot tell whether a later step resets the array.
