# One file with `DDMMYY` dates stopped a directory's feed permanently

- **Found by** the independent test of the feed's fixes.
- **Showed as** an error without a file name, which remained after the file was removed. A regression of 9b99776.
- **Cause:** the dates were checked when a batch drew their series. Its rows were then acknowledged and retained.
- **Fix:** each new read is checked together with the retained times, before any of its rows is submitted, and the error names the file. A replay is not checked. A retained series that fails is named and omitted.
- **Test:** `test_feed_continues_after_a_file_with_refused_dates_is_removed` and `test_acknowledged_rows_with_refused_dates_do_not_stop_other_series` in `tests/forecasting/test_time_notations.py`.
- **Cost:** a range check for each series with numeric times and each read. If the new times are valid six-digit dates, all retained times of the series are read.
