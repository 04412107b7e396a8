# `predict_values` was wrong for unsigned integers

- **Found by** the independent test of clients.
- **Showed as** another forecast for a `uint8`, `uint32` or `uint64` history than for the same numbers as floats, with no error. So did `int8` with a range above 127.
- **Cause:** the normalization subtracts the last value in the array's own dtype, which wraps.
- **Fix:** `predict_values` converts the history to `float64`. The feed and the commands already pass that dtype, so no batch changes.
- **Test:** `test_forecast_of_integers_equals_that_of_floats`.
- **Cost:** a `float32` history is now normalized in `float64`, which can change its forecast's last bits.
