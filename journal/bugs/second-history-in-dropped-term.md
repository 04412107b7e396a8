# A second history's queued batch vanishes if an earlier release dropped its term

- **Found by** the fix for the limit of [32 terms](second-history-after-32-terms.md), and shown on the simulator by its independent test.
- **Shows as** an acknowledged batch that is gone with no conflict. The other history must be over 32 elections ahead, under an earlier release, and the second must have committed nothing: a commit is found by its hash.
- **Cause:** the store has no record of that term, so the second history looks like a coordinator that was long absent.
- **Open.** Treating such terms as foreign would stop a healthy job when that coordinator returns. Comparing its queued batches with a peer's log before it adopts the store needs a new exchange, which was not attempted, and would cover neither commands nor trimmed steps.
- **Test:** `test_batch_of_a_second_history_is_reported_after_many_terms`, of which one case is expected to fail.
