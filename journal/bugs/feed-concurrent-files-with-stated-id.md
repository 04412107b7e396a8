# Concurrent files were merged under a stated `--id-column`

- **Found by:** The README's known issues listed it.
- **Symptom:** Three devices' files with the interface `eth0` were one series. Without the option the feed stopped, but the `--id-column file` that it printed was refused after the first batch.
- **Cause:** A stated id switched off the check of files, since it also served as the answer "one series". A new file id changed the keys of the retained series, and so the last batch.
- **Fix:** That answer is now `--merge-files`, which changes no batch beside a stated id. A new `--id-column file` divides the retained observations by their file labels, and the last batch is not compared.
- **Test:** `tests/forecasting/test_concurrent_files.py`.
- **Cost:** Redundant pollers whose values differ need `--merge-files`. The observations in an earlier release's checkpoint have no label, so after `--id-column file` they are named and no longer drawn.
