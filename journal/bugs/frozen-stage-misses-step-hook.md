# A frozen stage never ran the optimizer's hooks

- **Found by** the independent test of models.
- **Showed as** a temperature that was not annealed in stage 0, and an error of 0.80 updates.
- **Cause:** PyTorch refuses an empty parameter list, so a stage of a custom `build_stage` had no optimizer. Nor had a stage without parameters.
- **Fix:** `create_optimizer` is repeated with empty lists allowed, and its result is kept if a step hook refers to the stage or the model. An exception of that hook is ignored, since a hook that needs a parameter was never called before.
- **Test:** `test_optimizer_hook_runs_in_a_stage_without_trainable_parameters` in `tests/compute/test_training_loop_code.py`.
- **Cost:** such a stage's state differs, so only a job with `build_version` gets the fix.
