# A UTC offset in minutes was read as hours and minutes

- **Found by** the independent test of clients.
- **Showed as** forecast times that were two hours off for a `utc_offset` of `-300`.
- **Cause:** an offset's hour may have one digit.
- **Fix:** a signed number with three digits that is a multiple of 15 up to 840 needs `--ambiguous-zone`. Each row's offset must agree with that zone, so sites with different offsets are refused. Rows that an earlier release has fed are verified by its rules.
- **Rejected:** reading it as minutes. SQL Server writes -300 for UTC-05:00, and JavaScript and Performance Monitor write it for UTC+05:00.
- **Limits:** an unsigned number is no zone, so such times are UTC, as the manual says.
- **Test:** `test_offset_that_may_be_minutes_needs_its_zone` in `tests/forecasting/test_numeric_times.py`.
- **Cost:** an existing feed of such files stops until it gets the option.
