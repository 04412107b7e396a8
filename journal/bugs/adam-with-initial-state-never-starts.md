# AdamW with prior state never started

- **Found by:** the independent test of clients.
- **Symptom:** `cluster up` reported ready, and the job stayed at "Starting".
- **Cause:** The image listed the moments twice: in the native layout and as the optimizer's tensors.
- **Fix:** An optimizer with prior state takes PyTorch's update.
- **Test:** `tests/compute/test_differential.py`, optimizer `resumed_adamw`.
