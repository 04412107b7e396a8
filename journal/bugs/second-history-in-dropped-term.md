# A second history's queued batch vanished if an earlier release had dropped its term

- **Found by** the fix for the limit of [32 terms](second-history-after-32-terms.md), and shown on the simulator by its independent test.
- **Showed as** an acknowledged batch that was gone with no conflict. The other history had to be over 32 elections ahead, under an earlier release, and the second had to have committed nothing: a commit is found by its hash.
- **Cause:** the store has no record of that term, so the second history looked like a coordinator that was long absent, and its copy was overwritten.
- **Fix:** a coordinator adopts no contents that lack a record of its term. It keeps its disk, does not count, and asks for `history carry-over`, which compares its batches with the job's log. Workers' witnesses of such terms still count, so the job continues if the other coordinators are a majority. An automatic comparison with a peer's log was rejected, since it would cover neither commands nor trimmed steps.
- **Test:** `test_batch_of_a_second_history_is_reported_after_many_terms`, `test_job_continues_when_a_coordinator_returns_after_many_terms`. On real processes, with 36 elections under 5548648, 10 batches were lost before the fix. Now both coordinators report it, and `history carry-over` submits all 10.
- **Cost:** a coordinator that was merely absent for over 32 elections of an earlier release rejoins only after its data directory is renamed. `status` reports it.
