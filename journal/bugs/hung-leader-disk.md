# A leader with a hung disk answered no read of the log

- **Found by** an independent test, as a lead, and then reproduced on real processes.
- **Showed as** timeouts of `get_commits` for step 1 of 655, and of repeats of any batch but a producer's last. New batches committed, and no answer was wrong. If reads of the volume hung too, about 12 attempts of `log copy` stopped all batches over 1 MiB.
- **Cause:** as with [a full disk](full-leader-disk.md), the followers form the majority. Those requests waited on the leader's lane for the log, which the hung append occupies. Each `GET /v1/log` also blocked a thread of the default executor, which validates large batches.
- **Fix:** once a read has waited for 1 s, it and all later ones also ask a peer, and the first answer counts. The log's routes have their own executor.
- **Second fix:** `GET /v1/log` opens the leader's base snapshot, so `log copy`, `rollback` and `recover` timed out if reads hung too. After 1 s, it now answers with the peers' base step. Clients ask a coordinator with an unwritable disk for a snapshot last.
  On real processes with a trimmed log, `log copy` and `rollback` then succeeded. A copy that began with the hang took about 32 s, since `status` shows a hang only after 10 s, and the next 2 s.
  `log verify` still cannot read that coordinator's own log.
- **Tests:** `test_log_request_is_answered_with_hung_leader_disk` and `test_hung_log_request_leaves_the_default_executor_free`. `test_log_info_is_answered_with_hung_reads` shows the second fix.
- **Cost:** up to 8 more threads, and traffic between coordinators while the leader's disk is slow.
