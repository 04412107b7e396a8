# A word in a file's first rows made `cpu` an id

- **Found by** the independent test of clients.
- **Showed as** a forecast that started a day early, at 996 instead of 3,000. One `offline` in the second row of a daily file sent its rows to series such as `42%/cabinet-7/traffic`.
- **Cause:** `cpu`, `core`, `disk`, `queue` and `service` are ids unless all three sampled cells are quantities, or one is a plain number. Each file decided alone.
- **Fix:** in these columns, a word beside percentages is a gap. If words still make the column an id, it has a quantity, and other files with the same ids have it and another of the file's columns as values, the feed stops and names `--value-column`. Rows that a release has fed keep its rules.
- **Rejected, not tried:** accepting a word beside any unit would make values of the services `100M` and `basic`. Taking the role from earlier files would need a stored decision, since each later parse must give the same row checksums.
- **Open:** three rows of `offline` have the form of an id. Without an earlier file, such a column remains one (`test_only_file_that_starts_with_three_words_has_gaps`, an expected failure).
- **Test:** `tests/forecasting/test_words_in_values.py`. Feeds of the three releases were also continued on real processes.
- **Cost:** a queue whose first names are `50%` and `default` needs `--id-column`. If part of a refused file was fed before an upgrade, the feed also asks for `--continue-file`.
