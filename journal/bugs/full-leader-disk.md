# A leader with a full disk kept its term

- **Found by** the independent test of the coordinators.
- **Showed as** failures of `recover` and `log copy`, although two of three coordinators had the whole log.
- **Cause:** the followers' disks formed the majority, so the leader kept committing while its own log, which clients read, had stopped.
- **Fix:** a leader that cannot write releases its term after 3 s, if a peer has a longer log, hears as many workers, and hears a majority that can write. Without such a majority no new term could start, so the leader stays and keeps answering. A coordinator that cannot write lets the others go first in an election.
- **Test:** `tests/coordinator/test_full_leader_disk.py`.
- **Cost:** one change of leader.
