# A leader with a full disk keeps its term (open)

- **Found by** the independent test of the coordinators.
- **Showed as** failures of `recover` and `log copy`, although two of three coordinators had the whole log.
- **Cause:** the followers' disks form the majority, so the leader keeps committing while its own log, which clients read, has stopped.
- **Tried and undone:** a leader that could not write released its term after 3 s to a majority that could, and let the others go first in an election.
  The independent test of that change let a producer reach only that coordinator: nothing committed for 67 of 70 s, against a longest interval of 0.4 s before. A full follower no longer took over for its producers either.
- **Not tried:** letting it take the term back for its producers. A leader cannot know beforehand which coordinators a producer reaches, so that still costs two elections, and leaves the bug in the new term. Reading the log from a peer would need no election.
- **Tests:** `test_log_is_readable_with_full_leader_disk` is expected to fail. `tests/coordinator/test_full_leader_disk.py` fails with the undone change.
