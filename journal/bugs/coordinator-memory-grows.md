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

## A later gain of 17 MB in 36,000 steps was no leak

That run was not repeated on its own version. These two counted Python's blocks and `mallinfo2` after a collection.

| Run | Anonymous or resident memory | Live data |
|---|---|---|
| 40,000 steps of one tiny stage, with etcd and retention, no faults | 4 MB more between steps 4,000 and 6,000. From there on, the leader gained 0.5 MB, and the followers 0.3 and 2.0 MB | From step 6,000, blocks varied by 0.2% and `malloc` by 2 MB, without a trend. The 2.0 MB were free heap |
| The soak, 4,510 steps | 278 MB at step 10, 297 MB at 1,500, and 303 MB at 3,600 and at the end | 512 recent records, and a queue that reached 350 batches. The heap's free part rose from 6 to 14 MB |

- **The single step of 4 MB** matches Python's table of interned strings. `pathlib` interns every file name. In a process with the same imports, the table
  grew to 7.7 MB after 73,511 paths, and not again in 600,000. Workers take the same step later.
- **Wrong guess:** the dashboard's step times, which are newer than that run. They did add 5 MB in 36,000 steps, and 13 MB in 200,000, so they are now ring buffers
  of 1 MB. The first run above has them. Test: `test_step_times_use_constant_memory_and_the_newest_remain`.
