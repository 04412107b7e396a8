# An update of a halted job was accepted without a trial of the state

- **Found by:** the independent test of updates.
- **Symptom:** During `installation_differs`, `update` stored a revision with another optimizer class, and the job halted with `stage_lost`.
- **Cause:** A worker that refuses the job has no stage in memory, so its trial loaded nothing, and the leader counted its disk as ready.
- **Fix:** Such a worker loads and replays its disk under the proposed revision, as in [the restart after an update](restart-after-in-place-update-loses-stage.md). The update is refused with "the stored state does not fit".
- **Test:** `operations/test_updates.py`, `update_of_an_edited_installation_is_refused_if_the_stored_state_does_not_fit`.
- **Cost:** None beyond that of the linked fix.
