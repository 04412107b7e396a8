# `update` cannot turn off `amsgrad` (open)

- **Found by** the independent test of the operator's tools.
- **Shows as** "the stored state does not fit", naming `max_exp_avg_sq`. The job continues unchanged.
- **Cause:** without `amsgrad` the stage uses the native Adam, whose layout is fixed, and `check_entries` refuses to lose a tensor of a trained parameter.
- **No fix was attempted.** It could drop the optional moments that no group uses. `test_resplit.py` requires this refusal for a successor, so that test would change too.
- **Test:** `test_update_turns_off_amsgrad`, expected to fail.
