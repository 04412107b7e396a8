# A rollback stopped training for the whole transfer of the state

- **Found by:** the benchmark of updates.
- **Symptom:** 14.8 s at 1 GB a stage without link limits, and without a bound on slower links.
- **Cause:** The step started before the holders had the state, which the command sent to each of them.
- **Fix:** Holders download it while they train, mostly from each other. The step is cancelled after 25 s.
- **Test:** `test_cancelled_rollback_of_an_idle_job_leaves_no_trace` and `test_training_continues_while_holders_cannot_get_the_state` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** The same benchmark now stalls for 3.6 s. A holder has one more state in memory while it trains. One that cannot load and sync its state in 25 s can roll back only in a paused job.
