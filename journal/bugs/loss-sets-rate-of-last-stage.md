# The loss set the rate of the last stage only

- **Found by** the independent test of models.
- **Showed as** an error of 48 updates in stage 0.
- **Cause:** each stage has its own optimizer.
- **Fix:** the job halts if `compute_loss` changes a number in all groups while an earlier stage trains. A worker now tells its executor which steps have their total `Reduction` already, and neither those nor a replay are refused.
- **Open:** a change of named groups, or of only some, may be meant for the last stage alone, and is accepted.
- **Test:** `test_rate_that_the_loss_sets_halts_but_replays` in `tests/compute/test_training_loop_code.py`.
- **Cost:** not measured.
