# Row counts, row indices, reshapes and batch normalization trained wrongly in microbatches

- **Found by** a review of the manual's stated limits.
- **Showed as** other losses and weights than plain PyTorch's, with no error, for `x / len(x)`, `encoding[:len(x)]`, a `reshape` in place of a `transpose`, `BatchNorm1d` and `spectral_norm`.
- **Cause:** the audit looked only for operators that combine rows, and exempted PyTorch's normalization layers and buffers.
- **Fix:** the audit [follows those dependencies](../model-contract.md#row-counts-row-indices-and-reshapes). A new job or revision gets one microbatch, or with shards is refused. A running job halts, except for PyTorch's layers that its example batch reaches.
- **Test:** `tests/compute/test_row_dependence.py`.
- **Cost:** a model with batch normalization loses the overlap of its stages, and its shards, unless it sets `allows_microbatch_effects`. The trial audits one more pass.
