# An update recomputed a scheduler that uses the trained state

- **Found by** the independent test of the fix.
- **Symptom:** An update of `name` changed the rate of a scheduler that reads weights, gradients, buffers or moments. One that writes them repeated its writes in the committed image.
- **Cause:** The recomputation took every earlier step with the current state.
- **Fix:** That state is hidden during the recomputation. A scheduler that uses it continues from its stored values, as one that reads losses does.
- **Test:** `test_revision_continues_the_scheduler` in `tests/compute/test_schedule_continuity.py`.
- **Cost:** Such a scheduler starts at position 0 if an update adds it.
