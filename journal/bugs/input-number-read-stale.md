# The loss read a number that only stage 0 had assigned

- **Found by** the independent test of models.
- **Showed as** a loss of 0.98 instead of 22.7, for a scale that `get_inputs` stores for large batches.
- **Cause:** payloads name changed numbers only for layers.
- **Fix:** if the code of `get_inputs` assigns a name that `compute_loss` mentions, the last stage repeats `get_inputs` with stage 0's seed, restores its state, and halts if it then reads a changed number. Replay omits that. Naming the numbers in payloads would have changed logged digests.
- **Fix, for a number that `compute_loss` leaves for the next step's `get_inputs`:** stage 0 cannot repeat the loss, but the last stage has both values. If an attribute that only the loss assigns differs from its built value, that stage runs `get_inputs` with each, and halts if the results differ. If the loss did not read it first, the state lacks the value, so any read that is not a log halts, as for a tensor. A name that other code assigns too is omitted, since an optimizer's hook changes it in every stage: `test_number_that_the_loss_stores_for_get_inputs_halts_but_replays`.
- **Regression:** the independent test of that fix halted three correct models. An optimizer's hook used `setattr`, so a name that appears as a string is now omitted. A hook and the loss updated two instances of one class, so with a scheduler or a hook only the model object's own attributes are tested. `get_inputs` only asserted a limit, so a missing number is replaced by six others, and the job halts only if one changes the inputs: `test_number_that_every_stage_changes_for_get_inputs_trains`.
- **Open:** a missing number with a limit that the true value never reaches still halts, since a substitute passes the limit: `test_discarded_number_of_the_loss_that_changes_no_input_trains`. Storing every such number would make holders disagree on a measured duration.
- **Test:** `test_number_that_get_inputs_stores_for_the_loss_halts_but_replays` in `tests/compute/test_training_loop_code.py`.
- **Cost:** such a model runs `get_inputs` twice.
