# A measured split crashed on Informer

- **Found by** the independent test of models.
- **Showed as** an `AttributeError` in `check` and `cluster up`.
- **Cause:** a `ModuleList` can contain `None`.
- **Fix:** the planner iterates over its `children()`.
- **Test:** `test_measured_split_ignores_none_in_a_module_list`.
- **Cost:** none.
