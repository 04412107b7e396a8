# A drain waits for a lagging holder of a lost stage

- **Found by** the independent test of the fix that continues drains during a halt, in the simulator.
- **Showed as** a drain that never ended, with no risk in its forecast. If the servers were taken anyway, the lagging holder could not catch up.
- **Cause:** that holder keeps the retention floor below the head. A learner copies the head and no earlier step record, so it is not promoted.
- **Fix:** the forecast and `drain_at_risk` name the holder. The wait itself is open: a learner would have to copy a checkpoint at or below the floor.
- **Tests:** `test_drain_that_waits_for_a_lagging_holder_of_a_lost_stage_is_at_risk`, and the expected failure after it, in `tests/simulation/test_last_copies.py`.
