# Files named by a date and a device number were averaged

- **Found by:** The independent test of the clients.
- **Symptom:** `2024-06-14_101.csv` and `2024-06-14_102.csv`, with `eth0` at the levels 100 and 9000, gave one forecast of about 5500.
- **Cause:** A file's label omitted all digits after a date, so that a device's files with one poll each have one label.
- **Fix:** The label also has a checksum of those digits, and the check for concurrent files runs with and without it. Omitting only valid clock times would still merge `_01` and `_02`.
- **Test:** `test_device_number_after_a_date_divides_series` and the next in `tests/forecasting/test_concurrent_files.py`.
- **Regressions:** The independent test of the fixes found two in it. The files of a daily busy hour were refused, and a read log with the earlier `float32` labels did not load. Each has a test in that file.
- **Undone:** Omitting every clock time and adding the date, for the busy hour. A further independent test showed that this averaged `pm_20240614_1200_01.csv`, `pm_20240614_120000_1001.csv` and daily rows in `2024-06-14_101.csv` with their neighbors, with no error (`test_daily_rows_of_numbered_devices_are_not_merged`).
- **Open:** The busy hour's files [need `--merge-files`](feed-indistinguishable-inputs.md), which 5548648 did not ask for.
- **Cost:** 24 instead of 20 bytes of memory per observation. Timed exports need `--merge-files` if their values or times differ where they overlap.
