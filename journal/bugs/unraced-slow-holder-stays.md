# With one computation of each shard, a slow holder stayed for a minute

- **Found by** an independent test of steps.
- **Showed as** steps of 2.7 s instead of 0.5 s for 50 s beside an idle spare, with the status "Healthy".
- **Cause:** only the wait between a stage's votes was evidence. All holders wait for the slow one's pieces, so they vote together.
- **Fix:** if a holder computes a shard's only result, and needs over twice its peers' time for equal work, its extra compute time is the commit's wait.
- **Test:** `test_slow_holder_that_computes_the_only_result_of_a_shard_is_replaced`.
- **Cost:** none.
