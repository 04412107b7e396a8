# Device numbers that look like dates were averaged

- **Found by** the independent test of clients.
- **Showed as** one forecast of 604 for `site_20010345.csv` and `site_20010346.csv`, with links at 1,150 and 58 and polls 20 s apart.
- **Cause:** a file's label omits each number that looks like a date or a Unix time. Both files had one label, so the check for concurrent files did not run.
- **Fix:** if no row of a read is in or next to the year of such a number, the number counts like [a device's number after a date](feed-device-number-after-date.md). The feed then asks for `--id-column file` or `--merge-files`.
- **Rejected, not tried:** validating the month and the day misses `20010301` and `1000000001`.
- **Open:** `site_20240310` and `site_20240311` with rows of 2024 may be two exports of one device (`test_device_number_that_starts_with_the_year_divides_series`, an expected failure). A shorter distance than years was not tried, since files are also named by their export's date.
- **Test:** `test_device_number_after_a_date_divides_series` and `test_files_that_are_named_by_a_later_export_are_one_series` in `tests/forecasting/test_concurrent_files.py`.
- **Cost:** overlapping exports of old data with different values need `--merge-files`. Rows that an unreleased build retained have the shared label, so `--id-column file` gives them all to one of the files.
