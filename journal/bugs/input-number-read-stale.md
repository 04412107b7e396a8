# The loss read a number that only stage 0 had assigned

- **Found by** the independent test of models.
- **Showed as** a loss of 0.98 instead of 22.7, for a scale that `get_inputs` stores for large batches.
- **Cause:** payloads name changed numbers only for layers.
- **Fix:** if the code of `get_inputs` assigns a name that `compute_loss` mentions, the last stage repeats `get_inputs` with stage 0's seed, restores its state, and halts if it then reads a changed number. Replay omits that. Naming the numbers in payloads would have changed logged digests.
- **Open:** a number that `compute_loss` leaves for the next step's `get_inputs`, since stage 0 cannot repeat the loss.
- **Test:** `test_number_that_get_inputs_stores_for_the_loss_halts_but_replays` in `tests/compute/test_training_loop_code.py`.
- **Cost:** such a model runs `get_inputs` twice.
