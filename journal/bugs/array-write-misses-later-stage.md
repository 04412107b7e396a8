# A later stage read an array without a layer's writes

- **Found by** the independent test of clients.
- **Showed as** an error of 9.55 relative to PyTorch's update. A layer zeroed row weights in a NumPy array, for values that the example batch lacked.
- **Cause:** each stage's `forward` creates its own array, and only a layer's result was recorded. The same [still holds for a tensor from `torch.from_numpy`](tensor-write-misses-later-stage.md).
- **Fix:** with `compute_version`, and in validations, the layer's record has the changed elements, which later stages write to their arrays.
  The first version omitted the writes of a layer that then raised: the independent test of that fix measured an error of 0.098. The exception's record now has them.
- **Rejected without a trial:** a refusal, which would halt a model that shares a scratch array, and sending the whole array, which would overwrite
  the state that a later layer keeps in other elements.
- **Test:** `test_write_to_an_array_argument_reaches_later_stages`.
- **Cost:** two copies of each writable array argument in each call of a layer. A write changes the payload, so such a step that an unreleased
  commit with `compute_version` logged does not replay.
