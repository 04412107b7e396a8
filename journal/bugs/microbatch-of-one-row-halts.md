# A microbatch of one row halted the job

- **Found by** the independent test of models.
- **Showed as** a halt on 7 rows in 4 microbatches, with `BatchNorm1d`, `squeeze()` or `hidden[:, 0] += ...`.
- **Cause:** the first two fail on one row in plain PyTorch too, but plain PyTorch has no microbatches. In the third, `view_as` changed the stride of a dimension of size 1, so PyTorch saw a partial overlap.
- **Fix:** the trial runs one row. If that fails, the manifest's `min_microbatch_rows` gives small batches fewer microbatches. With `compute_version`, received tensors keep their strides.
- **Rejected:** two rows for every model, which doubles a language model's logits.
- **Test:** `test_accepted_model_commits_every_batch`, `test_small_batches_train_as_unsplit`.
- **Cost:** one more pass of three rows in the trial, and one more manifest field.
