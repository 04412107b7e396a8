# A holder waits for a damaged record that no peer has

- **Found by** simulator seed 5595175. It has not been tried on real processes.
- **Showed as** no commit in the 30 s after the last fault, with `stage_stuck` every 10 s and no spare. A bit flipped in the memory of one of a stage's two holders, so it reloaded checkpoint 21. Its record of step 26 was damaged too. The other holder had copied version 27, and the adjacent stage had discarded its outputs of step 26.
- **Cause:** `CatchUp.is_copy_needed` lets no holder copy, since adjacent holders may need its outputs. The leader does not demote it either, so it requests the record without end.
- **Fix:** not attempted. The holder must report that it cannot replay, and the leader must then demote it. By reading, a restart of that worker ends the stall, since a learner copies.
- **Fixed later** by [the reconciler](../reconciler.md#each-outage).
- **Test:** `test_desired_state.py::test_holder_that_cannot_replay_its_disk_gets_a_copy`.
