# `validate` and a second producer permuted the model's columns

- **Found by** an independent test of the feed's sources.
- **Showed as** a loss of 0.093 for 0.300, on the same rows with two columns swapped and a `build_batch` that indexes them. A second producer committed the swapped columns. Both exited with 0.
- **Cause:** the order of the first file applied only within one producer's stream.
- **Fix:** `validate` and a new producer take the order from the cursor of the feed that committed last. The cursor of `--steps` now has it too.
  If a cursor had room only for the digests, another order is refused, provided that a reversal or a rotation of the columns changes the batch.
- **Test:** `tests/feed/test_trained_order.py`.
- **Cost:** about three requests at the start, and the compressed names in each cursor of `--steps`. No order is known before the first commit, or if the last 16 steps are from other programs or from `--steps` of 0.5.0.
