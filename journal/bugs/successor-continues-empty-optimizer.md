# A successor took its rates from a frozen stage's empty optimizer

- **Found by** the independent test of the frozen stages.
- **Showed as** weights that differed from PyTorch's by 0.002, without an error, in a successor that changed the split and unfroze a stage. The model had its own `build_stage`, `create_optimizer` omitted empty groups, and `step` decayed the rates of two groups.
- **Cause:** since [every frozen stage keeps an empty optimizer](update-cannot-freeze-whole-stage.md), `_select_trained_stages` counted that stage as trained. Its one default group stood in for both.
- **Fix:** the image marks an empty optimizer with `empty_optimizer`. A new split takes the groups, the scheduler and the optimizer's attributes only from stages without that mark.
- **Test:** `test_stage_with_an_empty_optimizer_is_unfrozen_as_in_pytorch`, with `rates` and `factors`.
- **Cost:** the state digests of such a stage change under `build_version`, which no release has.
