# A parameter that a group lists twice was updated once

- **Found by:** the independent test of models.
- **Symptom:** The update of a tied weight was 49% off.
- **Cause:** The native Adam counted two steps and updated once. In a split module, the name in the later stage was also a
  placeholder.
- **Fix:** Such an optimizer runs as in PyTorch, and `create_optimizer` sees the parameter under all its names.
- **Test:** `tests/compute/test_tied_parameters.py`: `tied_parameter_that_a_group_lists_under_both_names_is_updated_twice`.
