# No coordinator led after all workers and the leader crashed

- **Found by** the independent test of workers.
- **Showed as** no halt and no accepted batch for 45 s, although all three coordinators ran again.
- **Cause:** without a worker's witness a write needs the copies of all coordinators, and a restarted one counted only after the workers had reported to it.
- **Fix:** its copy on disk counts as that evidence. It is still no part of a majority, since it may have forgotten an earlier term.
- **Test:** `test_halt_is_reported_after_all_workers_and_the_leader_crash`.
- **Cost:** one heartbeat field.
