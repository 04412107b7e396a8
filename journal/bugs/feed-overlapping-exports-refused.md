# Overlapping exports were refused as a fixed data set

- **Found by** the independent test of clients, before a release.
- **Symptom:** `forecast`, `evaluate` and `--steps` advised `--new-file`, which they lack or ignore.
- **Cause:** they applied the stream's rules for a file in doubt.
- **Fix:** they read all rows of listed files that are no copies.
- **Cost:** a model other than the forecaster gets shared rows twice, as in earlier releases.
- **Test:** `test_archived_export_may_share_its_last_poll_with_the_current_one`.
