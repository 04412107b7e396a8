# An elapsed time changed its unit at 10^11

- **Found by** the independent test of clients.
- **Showed as** 334 slots for 600 rows of `time_us`. The later rows were sorted before the earlier ones, and averaged with them.
- **Cause:** each value's magnitude chose its unit, so that files in seconds and in milliseconds form one series.
- **Fix:** a series that passes 10^11, 10^14 or 10^17 without a jump is an index, and keeps its numbers. Times that were stored before that are multiplied back. They are the only evidence needed, so a restart at the boundary changes nothing. Rows and their checksums are unchanged.
- **Rejected:** a unit from the column's name misses `time`. Storing raw numbers would confuse the date 9999-12-31 in existing read logs with milliseconds.
- **Limits:** no evidence tells an elapsed time that stays within one unit's range from Unix times, so its forecasts get dates. Parts on both sides of a boundary must be read in ascending or descending order. If the interval itself exceeds 10^11 and the first read has under nine polls, a first time between 10^8 and 10^11 gets a wrong slot. In both cases, the rows so far equal those of a series in seconds and in milliseconds, and the read log keeps only the converted times. No correction from later rows was tried. An earlier release's read log keeps the times that it misread.
  `tests/forecasting/test_time_notations.py` has expected failures for the README's known issues among these.
- **Also:** fractional seconds since midnight were spreadsheet days. A unit in the name or an interval over 45 now makes them an index. The placeholder 9999-12-31 as a Unix time was a row in 1978, and is now omitted.
- **Test:** `test_elapsed_time_keeps_its_unit` in `tests/forecasting/test_numeric_times.py`.
- **Cost:** one comparison for each series and read.
- **Expected to fail:** `test_parts_of_an_elapsed_time_may_be_in_any_order`, `test_first_row_of_an_elapsed_time_with_a_long_interval_keeps_its_slot`.
