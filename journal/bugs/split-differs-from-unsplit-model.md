# A split that trains differently was accepted

- **Found by** the independent test of models.
- **How it showed.** Late gradient hooks, checkpointed noise, shared objects, tensor attributes, stored generators, a loss that reads another
  stage and an optimizer's global norm gave other updates than PyTorch. `update` and `stage_layers` skipped even the output comparison.
- **Cause.** Only one forward pass of a `ModuleModel` was compared, and only while its split was chosen.
- **Fix.** [One acceptance test](../acceptance-test.md). The output comparison also runs with `stage_layers`.
- **Test.** `tests/compute/test_acceptance.py`, `test_model_trains_as_unsplit_or_is_refused`, `test_update_refuses_what_check_refuses`.
