# `--steps` never trained on the rows after the last full batch

- **Found by** an independent test of the clients.
- **Showed as** 488 of 1,000 rows in none of 20 batches of 512.
- **Cause:** each cycle restarted at row 0 when a batch did not fit.
- **Fix:** a batch continues in the next cycle. The conversion of a feed without a cursor keeps the old rule.
- **Test:** `test_fixed_batches_continue_in_the_next_cycle` in `tests/feed/test_model_updates.py`.
- **Cost:** from the end of the first cycle, such a feed gives other batches than 0.5.0.
