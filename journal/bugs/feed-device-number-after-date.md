# Files named by a date and a device number were averaged

- **Found by:** The independent test of the clients.
- **Symptom:** `2024-06-14_101.csv` and `2024-06-14_102.csv`, with `eth0` at the levels 100 and 9000, gave one forecast of about 5500.
- **Cause:** A file's label omitted all digits after a date, so that a device's files with one poll each have one label.
- **Fix:** The label also has a checksum of those digits, and the check for concurrent files runs with and without it. Omitting only valid clock times would still merge `_01` and `_02`.
- **Test:** `test_device_number_after_a_date_divides_series` and the next in `tests/forecasting/test_concurrent_files.py`.
- **Cost:** 24 instead of 20 bytes of memory per observation. Of 84 generated directories of timed exports, two now need `--merge-files`. All their overlapping values differ, which stops undated files too.
