# Files named by a date and a device number were averaged

- **Found by:** The independent test of the clients.
- **Symptom:** `2024-06-14_101.csv` and `2024-06-14_102.csv`, with `eth0` at the levels 100 and 9000, gave one forecast of about 5500.
- **Cause:** A file's label omitted all digits after a date, so that a device's files with one poll each have one label.
- **Fix:** The label also has a checksum of the date and of the later digits that are no clock time with minutes, and the check for concurrent files runs with and without it.
- **Test:** `test_device_number_after_a_date_divides_series` and the next in `tests/forecasting/test_concurrent_files.py`.
- **Regressions:** The independent test of the fixes found two in the first version, which counted all digits without their date. The files of a daily busy hour were refused, and a read log with the earlier `float32` labels did not load. Each has a test in that file.
- **Open:** A device number such as 1001 is [taken for a clock time](feed-indistinguishable-inputs.md).
- **Cost:** 24 instead of 20 bytes of memory per observation. Exports that are named by their hour alone need `--merge-files` if they disagree where they overlap, as undated ones do.
