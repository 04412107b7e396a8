# An update ignored a wrapped optimizer's settings

- **Found by** the independent test of updates.
- **Showed as** weights 0.056 from PyTorch's, after a change of `weight_decay` and `betas`.
- **Cause:** the wrapper writes `lr`, so the inner group was stored and continued whole.
- **Fix:** the image describes the build that wrote it. What differs from the new build takes effect, and everything else continues. Dicts are merged by key.
- **Test:** `test_running_rate_continues_while_the_weight_decay_changes` in `tests/compute/test_revision_merge.py`.
- **Cost:** the image's values grow. Only revisions with `compute_version` change.
