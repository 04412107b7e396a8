# A replay by revision could not pass a rollback to an earlier revision

- **Found by** the independent test of the operator's tools.
- **Showed as** an intact log that no sequence of replays took to its head, on a host with the revisions' environments at other paths.
- **Cause:** one run had to compute the restored step and every discarded one, which were of two revisions.
- **Fix:** if `--until-step` is a rollback to the step of `--from-snapshot`, and the logged digests are the snapshot's, the command writes that state and computes nothing.
- **Rejected:** skipping to the rollback in every replay from such a snapshot would stop checking the discarded steps. So the procedure has one more command, with which the script passes.
- **Test:** `test_replay_by_revision_passes_a_rollback_without_computing_the_discarded_steps`.
- **Cost:** that command reports 0 replayed steps. A replay to the step before the rollback checks the discarded ones.
