# An equal file of another port was taken for a copy

- **Found by:** The independent test of the fix.
- **Symptom:** With equal `eth0.csv` and `eth0.100.csv`, and `traffic.csv` and `p1/traffic.csv`, 20 of 40 rows were not fed, and the feed exited with 0.
- **Cause:** Every name that a rotation or a move can give counted as a copy while its original existed.
- **Fix:** Only the name of a rotation's copy counts beside its original. With `--follow`, another copy waits for the original's removal.
- **Test:** `test_equal_file_of_another_port_is_fed` in `tests/feed/test_equal_files.py`.
- **Cost:** With `--follow`, such a file starts up to 60 s later.
