# A scheduler could not see the native Adam's state

- **Found by:** the independent test of clients.
- **Symptom:** A scheduler that zeroes `exp_avg` had no effect, and the update was 133% off.
- **Cause:** The native update keeps its moments out of `optimizer.state`.
- **Fix:** It is used only if the scheduler's own code can reach neither the optimizer nor a parameter.
- **Test:** `tests/compute/test_differential.py`: `scheduler_sees_the_update_of_adamw`.
- **Cost:** A subclass of `LRScheduler` takes PyTorch's slower update.
