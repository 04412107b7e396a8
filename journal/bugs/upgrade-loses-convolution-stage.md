# An upgrade lost a stage with a convolution

- **Found by:** the independent test of backups.
- **Symptom:** After the documented upgrade, every holder's step records gave another result. The job halted, and `recover` and
  `replay` failed.
- **Cause:** The native convolution sums a contiguous copy of the output gradient for the bias, and PyTorch sums the strided one.
  The log does not say which release committed a step.
- **Fix:** Steps of version 0.1 use PyTorch's kernels. For later unmarked steps, a holder or a replay tries each release that can
  have committed the step, until the digests match (`protocol/releases.py`). Correcting the kernel would have lost the jobs of
  `5548648` instead. 224 combinations of layers, losses and optimizers were then run under each installed release: all that a
  release's `check` allows keep their bits.
- **Test:** `tests/fixtures/test_releases.py`, whose log three releases wrote in turn.
- **Cost:** A replay restarts once for each upgrade that changed bits, and a holder computes such a step up to three times.
