# Bounding a holder's memory

## Problem

The first unscaled run of the main job, on 240 machines with 8 GB each, halted after step 28 during a purely
planned reclaim. Four workers had reached 7.9 GB and were killed or thrashing, among them the last two holders
of stage 16. The single full-size handoff had peaked at 5.8 GB, and the simulator has no memory limit.

Each pinned version keeps a 1.5 GB image. Learners that start at different steps pin different versions, and an
overdue checkpoint holds one more. The limit on pins had also been raised twice, to stop exports from starving
a learner, so a holder could have seven images.

## Options

| Option | Why not, or result |
|---|---|
| One pinned version; other requests wait | A dead learner's lease would block an urgent copy for 30 s, and an export would block a drain. These are the starvation bugs that raised the limit |
| Give later learners the version that is already pinned | Overlapping leases keep an ever older version alive, and it is useless to a learner that is already past it |
| Move further pinned images to disk, and let an update wait for that write (chosen) | No request waits, and the protocol is unchanged. It costs one unsynced 1.5 GB write per extra version |

Only the last was built. A new pin is the settled image anyway, so the write has more than one step period before
an update needs the memory. `tests/simulation/test_image_budget.py` holds the bound of three images.
[measurements-fleet.md](measurements-fleet.md) has the repeated run.
