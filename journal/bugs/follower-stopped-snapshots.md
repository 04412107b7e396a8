# One faulty follower stopped all automatic snapshots

- **Found by** the independent test of the coordinators. The cut between two followers was found while fixing it.
- **Showed as** a newest snapshot of step 35 at head 179, with `snapshot_interval_steps = 10` and a cut between the leader and a follower. With a follower's hung `fsync`, it was step 19 at head 191. Retention needs the snapshots, so it stopped too.
- **Cause:** all wait for the capable follower with the oldest snapshot. One that does not hear the leader has a constant head, so its export is never due. One with a hung disk never ends its export. Two followers that do not hear each other both waited for the leader, which heard two capable followers and waited for them.
- **Fix:** `choose_exporter` omits a coordinator that reports that it is refilling, is not writable or does not hear the leader, unless that leaves none. The leader is omitted only if each remaining follower hears enough others. The heartbeats already had these fields.
- **Rejected:** an export by any coordinator once a snapshot is overdue. With an export that takes longer than the interval, the leader would always export too.
- **Test:** `tests/coordinator/test_snapshot_policy.py`, with each link cut in one or both directions. On real processes, after 60 s of each of the three faults, the newest snapshot was at most 6 steps behind the head.
- **Cost:** the leader exports while a follower refills, or while the followers do not hear each other.
