# Obsolete batches queued on the link to a slow follower

- **Found by** the independent test of coordinators.
- **Showed as** 101 s without a commit, once the other follower crashed.
- **Cause:** the leader pushed every small batch to every live follower, and a push cannot be cancelled.
- **Fix:** at most 1 MiB of pushes to a follower is unacknowledged. Beyond that it downloads, which is paced and can be cancelled. The follower's log position was rejected as the signal, since it can advance through the other follower.
- **Test:** `test_slow_follower_becomes_necessary[link]`.
- **Cost:** one more round trip for a batch while the window is full.
