# A leader with a hung disk keeps its term (open)

- **Found by** an independent test, as a lead, and then reproduced on real processes.
- **Showed as** timeouts of `get_commits` for step 1 of 655, and of repeats of any batch but a producer's last. New batches committed, the status named the disk, and no answer was wrong. Without the fault each call took 0.2 s.
- **Cause:** as with [a full disk](full-leader-disk.md), the followers form the majority. Those requests wait on the leader's lane for the log, which the hung append occupies.
- **Not fixed:** releasing the term is the change that was undone for a full disk. Searching the 512 recent records before using that lane would help only recent repeats. The complete fix reads the log from a peer. Stopping that coordinator lets another lead.
- **Test:** `test_log_request_is_answered_with_hung_leader_disk`, expected to fail.
