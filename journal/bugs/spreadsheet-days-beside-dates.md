# Spreadsheet days beside dates counted as seconds

- **Found by** the independent test of clients.
- **Showed as** a forecast that started a day early, or 890 rows in one slot, if one file of a series had times such as `45457.003472`.
- **Cause:** a series' times get one scale, and spreadsheet days are stored as they are.
- **Partial fix:** a file that changes a series between dates and numbers of that range is refused before its rows are submitted. Acknowledged rows are not checked again.
- **Rejected, not tried:** converting stored times between 20,000 and 80,000 would move the rows of a device whose clock was reset to 1970. The read log does not record each row's notation.
- **Open:** such files are refused rather than read. Beside Unix times they are still misread, and no fix was tried, for lack of time (`test_unix_times_beside_another_notation_are_one_series`, an expected failure).
- **Test:** `test_spreadsheet_days_beside_dates_are_refused_until_the_file_is_rewritten` and the next in `tests/forecasting/test_file_layouts.py`.
- **Cost:** a feed whose first files have spreadsheet days needs that notation in later ones, or a new `--producer`.
