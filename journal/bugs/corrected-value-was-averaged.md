# A corrected value was averaged with the deleted one

- **Found by** an independent test of forecasts.
- **Showed as** a `forecast --follow` that differed by 35% from a new `forecast` of the same file. A restarted feed still trained on a corrected outlier.
- **Cause:** a series was a set of (time, value) with no order of reading, and nothing left it.
- **Fix:** the value that was read last supersedes the others of its time. They stay, because many of them are the only evidence of two merged series.
  A value of the same file name from another partition was removed by an edit, and is deleted. Otherwise an exporter that corrects every newest row would look like two series.
- **Test:** `tests/forecasting/test_corrected_values.py`.
- **Cost:** an observation takes 24 bytes instead of 20. In `benchmarks/series_store.py`, new rows fell from 406,000 to 447,000 a second to 375,000 to 387,000, and repeated ones from 636,000 to 321,000. The feed's state has a further optional field. Values that an earlier release stored are averaged until their file is read again.
