# A spike just after an update hid later spikes

- **Found by** the independent test of updates.
- **Showed as** 3 of 6 spikes trained on, 100 to 600 steps later.
- **Cause:** the first 10 samples have no limit, and entered the average whole.
- **Fix:** they are kept until the tenth, and then count up to the factor times their median. An update of `name` and other operational keys keeps the baseline.
- **Test:** `tests/coordinator/test_spikes.py` and `tests/simulation/test_spike_limits.py`.
- **Cost:** the stored baseline has a trailing field, which earlier releases ignore.
