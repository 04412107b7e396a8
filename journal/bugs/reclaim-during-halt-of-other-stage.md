# A reclaim during another stage's halt lost the stage

- **Found by:** the independent test of workers.
- **Symptom:** While one stage's links were down, another stage's holders got SIGTERM. No learner started although spares were idle, and the job stayed halted after the links returned.
- **Cause:** The planner added no learner to any stage while one stage had no live holder.
- **Fix:** Each stage is planned by itself. A failed learner is kept only if its own stage is lost.
- **Test:** `simulation/test_last_copies.py`, `holders_are_released_while_another_stage_is_lost`, and the profile `halted_reclaim`.
- **Cost:** None. If a holder of the halted stage lagged, the copies end but the leavers are not released, since that holder may need their outputs.
