# The audit missed a row count in an index, and reported an unused one

- **Found by** an independent test of the audit, with about 80 small models.
- **Showed as** four microbatches and no error for `table[len(x)]`, `table[len(x):len(x) + n]`, `x.roll(len(x), 1)`, `x.topk(min(len(x), 5))` and `x.triu(len(x) - 6)`. Conversely, a correct job of 0.5.0 with `torch.tensor(x.shape)[-1]` halted after the upgrade.
- **Cause:** the audit took every integer argument for a size, ignored arguments at their default, and marked a small tensor as a whole.
- **Fix:** it also compares indices, slice starts, shifts, diagonals, defaults and the sizes of selections with rows, except values that PyTorch read from a tensor. In a small tensor it marks only the elements that differ.
- **Test:** the `count_*`, `shape_tensor` and `offset_in_rows` cases of `tests/compute/test_row_dependence.py`.
- **Cost:** not measured. The audit runs no further pass.
- **Open:** other sizes that follow from the count without being its multiple, such as `table[:len(x) // 2]`. That file has an expected failure.
