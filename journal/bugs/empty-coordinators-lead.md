# Coordinators with empty disks led with a current store

- **Found by** the independent test of coordinators.
- **Showed as** 10 acknowledged batches on no coordinator, after one start without the data volumes.
- **Cause:** a candidate checked only its copy of the store, which etcd had refilled, and not the log or the queue.
- **Fix:** it leads only if live coordinators of its history have every step up to the tail (`LogVerifier.find_missing_step`). `history choose` overrides that for one process, so that a job whose log is gone can still be exported.
- **Test:** `test_coordinators_without_the_log_do_not_lead_with_a_current_store`, and the simulator's `histories` profile.
- **Cost:** if the only live copy of a step is lost while another coordinator is down, no leader is elected until that one returns.
