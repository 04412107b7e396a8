# An optimizer that selects parameters by name was refused

- **Found by:** the independent test of clients.
- **Symptom:** A stage without a match failed with "empty parameter list".
- **Cause:** That `ValueError` did not lead to the call with the unsplit module's outline.
- **Fix:** It does.
- **Test:** `tests/compute/test_model_objects.py`: `optimizer_may_select_no_parameter_of_a_stage`.
