# A spare's hung disk leaves a halted job without a leader

- **Found by** the independent test of the fixes to coordinators.
- **Showed as** a batch that was not acknowledged in 15 s, and then no leader, after both holders crashed while the only spare's `fsync` hung. 5548648 accepts it in 0.1 s. A spare of 5548648 whose `fsync` fails has the same effect, since it reports no failed witness.
- **Cause:** an acknowledgement waits, with no timeout, until a live worker has stored its witness or all have failed to.
- **Not fixed.** These rules were considered, and none was implemented:
  - Skipping a worker that reports a hung disk is a timeout again. `test_live_workers_witness_an_acknowledgement_however_late[hung_disks]` covers the loss that it allows: the disks recover, every coordinator is restored, and the batch vanishes undetected.
  - Skipping only spares, or only in a halted job, allows the same loss in fewer cases.
  - A leader that serves `status` and withholds only acknowledgements needs a separate wait for each repeated request, and would still accept no batch.
- **Outcome:** the wait is a limit in `docs/guarantees.md`. The leader now keeps its term, since workers report the witness that they are writing.
- **Test:** `test_leader_names_the_hung_disk_of_the_only_worker_and_keeps_its_term`.
