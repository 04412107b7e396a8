# A scheduler that pruned weights crashed the executor

- **Found by:** the independent test of models.
- **Symptom:** With AdamW, a write through `.data` from update 10 caused a segmentation fault, and the job halted.
- **Cause:** The native update runs the scheduler while the parameters are in the read-only image.
- **Fix:** A scheduler that can reach the parameters gets PyTorch's own update, which binds them to the new image first.
- **Test:** `tests/compute/test_split_models.py`: `model_trains_as_unsplit[pruning_scheduler]`.
