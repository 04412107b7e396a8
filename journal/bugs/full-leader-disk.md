# A leader with a full or refilling disk blocked `recover`

- **Found by** the independent test of the coordinators, and for a refilling leader by that of recovery.
- **Showed as** failures of `recover` and `log copy`, although two of three coordinators had the whole log.
- **Cause:** the followers' disks form the majority, so the leader keeps committing while its own log, which clients read, has stopped.
- **Tried and undone:** a leader that could not write released its term after 3 s to a majority that could, and let the others go first in an election.
  The independent test of that change let a producer reach only that coordinator: nothing committed for 67 of 70 s, against a longest interval of 0.4 s before. A full follower no longer took over for its producers either.
- **Not tried:** letting it take the term back for its producers. A leader cannot know beforehand which coordinators a producer reaches, so that still costs two elections, and leaves the bug in the new term.
- **Fix:** the leader downloads what its own log cannot serve from a peer, with the messages of a refill. It uses only the steps that the peer's witnesses show to be of its history, up to its own head. Followers, trims and snapshot checks read the local log.
- **Second fix:** the leader reported its own first step, so `log copy` asked for steps that its peers had trimmed. It now reports the first step from which its own and the peers' logs have no gap. A request that names it still gets its own range.
- **Cost:** such a read crosses the link between coordinators, which it shares with a refill. A [later fix](peer-log-reads-unverified.md) verifies the peer's log, and omits unused batches.
- **Tests:** `tests/coordinator/test_peer_log_reads.py` and `test_first_log_step_is_readable`. `tests/coordinator/test_full_leader_disk.py` fails with the undone change.
