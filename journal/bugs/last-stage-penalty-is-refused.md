# `check` refuses a deliberate penalty on the whole last stage

- **Found by** the independent test of [the check of small terms](small-loss-term-covers-last-stage.md). A regression of f94f31a.
- **Showed as** a refusal of a `split_sequential` model whose `build_stage` stores the stage's parameters if `stage == stage_count - 1`.
- **Cause:** the reference is the build with one stage, in which that condition selects every layer. The gradients then differ as they do for a penalty that was meant for all layers.
- **Fix:** none was attempted. 1902ea2 accepts only a term that the build with one stage lacks.
- **Test:** `test_deliberate_penalty_on_the_whole_last_stage_is_accepted` in `tests/compute/test_late_effects.py`, an expected failure.

The design in [A contract for model code](../model-contract.md) has since replaced this code and its test.
