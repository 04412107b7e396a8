# Three resets stopped the feed

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** They looked like repeated wraps.
- **Fix:** 64-bit names, and values below one poll's increase, are no evidence.
- **Test:** `test_repeated_counter_reset_is_fed`.
