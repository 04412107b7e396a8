# `history choose` timed out if a restored log was newer than the store

- **Found by** the independent test of recovery.
- **Showed as** no leader after all coordinators and etcd were restored from images of step 20, with a `log copy` of step 40. `history show` advised `history choose`, which timed out each time.
- **Cause:** a coordinator does not lead while a log ends after its store's head, since it would commit those steps again. A choice abandons witnesses, and not that log, so it was never stored.
- **Fix:** the choice is refused at once, before it changes anything. That error, `history show` and `status` name the remedy: `replay --full-state`, a successor, and `log resubmit --accept-loss`. Elections are unchanged.
- **Not attempted:** rebuilding the store from the log, so that the same job continues. The log has no members, revocations or queue, and the workers' witnesses would describe transactions that the rebuilt store lacks.
- **Test:** `test_choice_is_refused_with_a_remedy_if_a_log_is_newer_than_the_store`. The remedy ran on real processes with the log on all three images, on one, and with no image. Each time the replay had the bytes of the old job's last export, and the successor had its tensors and the producer's sequence number 40, and trained.
- **Cost:** keeping the newer steps takes a replay and a successor job, whose steps count from 1.
