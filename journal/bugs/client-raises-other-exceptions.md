# The client raised other libraries' exceptions

- **Found by** the independent test of clients.
- **Showed as** `TypeError` for a NumPy scalar, and `ValueError` or `SafetensorError` for a ragged list or a `longdouble` array.
- **Cause:** arguments reached msgspec, NumPy and safetensors unchecked.
- **Fix:** requests convert any real number or string to the built-in type. One function converts and checks each tensor of a batch, and raises `InvalidInputError`.
- **Test:** `test_numpy_scalars_are_sent_like_built_in_ones`, `test_invalid_batch_raises_a_livestage_error`.
- **Cost:** none.
