# The step after a repaired one waited for the same slow holder

- **Found by** a sweep of the simulator: seed 1981054, which also fails at 381b7df.
- **Showed as** no third commit within 30 s of two faults, with shards and two holders a stage. One holder's disk was full, and another holder
  was 1,000 times as slow as usual. The first commit came after 24.9 s: 11.2 s to find the slow holder, and 12.5 s for the copy. The third came after 31.5 s.
- **Cause:** the commit of a repaired step marks the holder that did not vote as avoided, and makes a further step runnable. That step took its
  assignment from the layout of the previous tick, in which the slow holder was a shard's only source. It then waited until it was overdue.
  The full disk had no part in that.
- **Fix:** the leader updates the stage's layout in that commit. The third commit comes after 27.6 s.
- **Test:** `test_step_after_a_repaired_one_avoids_the_slow_holder`.
