# The acceptance test omitted large models, and only warned if its reference failed

- **Found by** the review of the acceptance test.
- **Showed as** a model with a wrong gradient that was accepted above 1 GiB of state.
- **Cause:** all stages and the unsplit model were in memory together.
- **Fix:** large models are [paged](../acceptance-test.md#large-models). A reference that fails is tried with other row counts and as a chain of stages, and then the model is refused. The reference now has each stage's flags and a snapshot's assigned buffers, which it had failed on.
- **Test:** `test_large_model_with_a_wrong_gradient_is_refused`, `test_large_model_with_a_wrong_update_is_refused`, `test_model_that_fails_unsplit_is_refused`.
- **Cost:** `check`, `init` and `update` of a large model take about 45 s more for each stage of 1.5 GB, and need temporary disk space for its weights.
