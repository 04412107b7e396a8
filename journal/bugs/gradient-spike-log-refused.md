# A hook that only records large gradients is refused with shards

- **Found by** the independent test of the fixes for models.
- **Showed as** "with 4096 times the loss, attribute ... depends on the microbatch count". Without shards, the job gets one microbatch.
- **Cause:** the [scaled comparison](inactive-activation-clip.md) includes attributes that no pass reads.
- **Failed attempt:** comparing only gradients and buffers accepted the hook. A model whose `forward` reads the list's length then kept its
  microbatches too, and its loss differed from PyTorch's with no error. That is worse than the refusal.
- **Test:** `test_hook_that_records_large_gradients_trains_as_unsplit`. `unread` is expected to fail, and `read` fails with the attempt.

The design in [A contract for model code](../model-contract.md) has since replaced this code and its test.
