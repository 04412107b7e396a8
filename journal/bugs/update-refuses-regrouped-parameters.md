# An update that regrouped the parameters was refused with an unclear message

- **Found by:** the developers' closing review.
- **Symptom:** An update that changed the number of the optimizer's parameter groups failed with "the stored optimizer, scheduler and group count are ...".
- **Cause:** The stored groups were loaded by their index, so their count had to be equal.
- **Fix:** A new revision merges the stored groups into its own, and each parameter keeps its optimizer state.
- **Test:** `compute/test_revision_merge.py`, `update_regroups_the_parameters`.
- **Cost:** None.
