# A file got the header of another writer, or was fed again

- **Found by:** The independent test of the clients.
- **Symptom:** After `copytruncate`, `10.0.0.1.csv` was parsed with the header of `10.0.0.2.csv`, and `site1/traffic.csv` with that of `site2/old/traffic.csv.1`, so exchanged columns were trained on. `old/10.0.0.1.csv.1.gz` beside its original was fed again.
- **Cause:** Each name was judged alone. Any number before `.csv` counted as a rotation's, and a rotated name fitted a current file in any directory.
- **Fix:** `WriterIndex` gives each part the nearest current file among the names that are listed or were read, and only parts of one writer share a header. Two names are compared without the stem that they share. A pattern for IP addresses would have missed `eth0.100.csv`.
- **Incomplete at first:** Counting only shared directory names tied `hub` and `hub/edge` for `hub/old`. The common prefix and the depth now decide.
- **Test:** The first four in `tests/feed/test_rotated_names.py`.
- **Cost:** One pass over the known names in each scan that meets a file without a header or a last terminator.
