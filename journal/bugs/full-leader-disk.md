# A leader with a full or refilling disk blocked `recover`

- **Found by** the independent test of the coordinators, and for a refilling leader by that of recovery.
- **Showed as** failures of `recover` and `log copy`, although two of three coordinators had the whole log.
- **Cause:** the followers' disks form the majority, so the leader keeps committing while its own log, which clients read, has stopped.
- **Tried and undone:** a leader that could not write released its term after 3 s to a majority that could, and let the others go first in an election.
  The independent test of that change let a producer reach only that coordinator: nothing committed for 67 of 70 s, against a longest interval of 0.4 s before. A full follower no longer took over for its producers either.
- **Not tried:** letting it take the term back for its producers. A leader cannot know beforehand which coordinators a producer reaches, so that still costs two elections, and leaves the bug in the new term.
- **Fix:** the leader downloads what its own log cannot serve from a peer, with the messages of a refill. It uses only the steps that the peer's witnesses show to be of its history, up to its own head. Followers, trims and snapshot checks read the local log.
- **Still open:** the leader reports its own first step. If the peers have trimmed steps that it lacks, `log copy` asks for steps that nobody has. No fix was tried.
- **Cost:** such a read crosses the link between coordinators, which it shares with a refill. Each downloads up to 8 MiB, with batches, and nothing is cached. In one run with a full leader disk and a log of 58 MB, the leader received 937 MB in the 11 s of one loss curve request, of which about 140 MB was other traffic, and 154 MB during one repeat of an old batch. Commits continued.
- **Tests:** `tests/coordinator/test_peer_log_reads.py`. `test_first_log_step_is_readable` is expected to fail. `tests/coordinator/test_full_leader_disk.py` fails with the undone change.
