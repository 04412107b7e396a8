# A cut link between two shards' sources tripled the commit interval every five steps

- **Found by** an independent test of steps, with `computations_per_shard = 1`.
- **Showed as** intervals of 4, 13 and over 35 s, with the status "Healthy".
- **Cause:** each step got further holders only once it was overdue. Its time then entered the median from which that timeout derives, since no holder reported a fault.
- **Fix:** a holder reports that all sources of an awaited shard are silent, as it did for a source of gradients. Such a step is no sample, and one holder of two is replaced if a spare exists.
- **Test:** `test_steps_that_wait_for_a_cut_link_do_not_raise_their_own_timeout`.
- **Cost:** none. Without a spare, each step still waits 4 s or three usual steps for its repair.
