# A rerun during a halt blocked the drain of a healthy stage

- **Found by** an independent test of the data path.
- **Showed as** a `drain` that exited with 1 beside enough spares, while another stage was lost and a third had one lagging holder.
- **Cause:** the leader ordered a rerun for the lagging stage. All holders returned to their checkpoints, and waited for the streams of the lost stage.
- **Fix:** a rerun starts and lasts only while every stage has a member with a usable state.
- **Test:** `test_healthy_stage_drains_while_one_stage_is_lost_and_another_lags` and `test_rerun_ends_when_a_stage_is_lost` in `tests/simulation/test_shard_faults.py`.
- **Cost:** the lagging stage reaches the head only after the halt.
