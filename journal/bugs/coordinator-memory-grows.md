# A coordinator's memory grew with each step

- **Found by** the soak run, as 290 to 302 MB in 8,010 steps.
- **Showed as** 0.28 KB a step on both followers over 54,000 steps without faults. The leader stayed at 296 MB from step 9,000 on.
  All three also gained 4 MB once, near step 6,000.
- **Cause:** garbage collection starts after 100,000 net allocations. A follower has about 450 in 1,000 steps, so it never collected. One forced
  collection returned its block count to that of step 1,100.
- **Fix:** a full collection every minute. The imported modules are frozen, so it omits them.
  From step 7,300 to 15,500, each follower then gained 0.2 MB instead of 1.3. The leader ended at 288 MB in both runs.
- **Test:** `test_idle_coordinator_frees_a_reference_cycle`. The soak run was not repeated.
- **Cost:** not measured.
