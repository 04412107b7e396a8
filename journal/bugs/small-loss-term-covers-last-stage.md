# A small term of the loss covered only the last stage

- **Found by** the independent test of clients.
- **Showed as** an error of 0.95 updates in an embedding, for an L1 penalty on the module that `build_stage` stores on the model.
- **Cause:** a small term was within the acceptance test's tolerances. And if functions build the layers, the reference is a chain of the stages, whose model also stores the last one.
- **Fix:** if the unsplit loss reaches a parameter other than through the output, one more step runs with a detached output in both models. Its gradients are only those of such terms, and must agree to within 1e-6 of the whole gradient's norm. For `split_sequential`, that step's reference is the build with one stage.
- **Regression:** the independent test of the fix had a penalty refused that `build_stage` selects with `stage == 1`, which the build with one stage lacks. A reference without any such term is no longer compared: `test_term_of_a_stage_that_is_selected_by_its_number_is_accepted`.
- **Open:** a `build_stage` with fixed boundaries, or without `split_sequential`, defines no module with all layers, and may mean the last stage: `test_term_of_the_stored_module_is_refused_with_fixed_boundaries`.
- **Tried and not kept, for fixed boundaries:** ignoring them in the reference's build of one stage. A prototype refused the wrong model, but also a correct one that is accepted now, whose `build_stage` selects the penalized weights with `stage == stage_count - 1`.
- **Test:** `test_small_term_of_all_layers_that_the_loss_collects_is_refused` in `tests/compute/test_late_effects.py`.
- **Cost:** one more build and step in the acceptance test of such a model.
