# A drain waited for a lagging holder of a lost stage

- **Found by** the independent test of the fix that continues drains during a halt, in the simulator.
- **Showed as** a drain that never ended. If the servers were taken anyway, the lagging holder could not catch up.
- **Cause:** that holder keeps the retention floor below the head. A learner copied the head and no earlier step record, so it was not promoted.
- **Fix:** a learner that the floor blocks for 4 s during a drain also downloads a holder's oldest checkpoint and the step records after it, and replays them. It copies the head first, since that suffices if an up-to-date holder of the lost stage returns. A former holder's checkpoint that cannot reach the floor no longer delays its copy.
- **Test:** `test_lagging_holder_of_a_lost_stage_survives_the_reclaim_of_the_adjacent_stage` and the two tests after it, in `tests/simulation/test_last_copies.py`.
- **Cost:** such a drain takes two copies and a replay. Holders of an earlier release refuse the request, so their drain still waits, and its forecast says so.
