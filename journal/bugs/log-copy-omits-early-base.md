# `log copy` omitted the base snapshot of an early trim

- **Found by** the independent test of the operator's tools.
- **Showed as** a copy that could not be replayed, after an update, a trim below step 2,305 and the removal of the old code.
- **Cause:** such a trim deletes no step, and the copy took the base snapshot only from a log that starts after step 1.
- **Fix:** the copy has that snapshot too. It is omitted if no coordinator sends an intact one, since the copy then still has every step.
- **Not changed:** `replay` starts from the oldest version, because it checks the log. Falling back to the snapshot would skip steps whenever a package is missing.
  The manual said otherwise, and now names `--from-snapshot`.
- **Test:** `test_copy_from_step_1_has_the_base_snapshot_if_it_is_intact`.
- **Cost:** one more snapshot in such a copy.
