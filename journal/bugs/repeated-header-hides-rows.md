# A repeated header hid the rows above it

- **Found by** the independent test of clients.
- **Showed as** 230 of 240 rows that were never fed, with exit 0. A poller appended each row with `to_csv(mode="a")`, which repeats the header.
- **Cause:** a header needs three rows directly below it. The search went on to a later copy, and took all above it for titles.
- **Fix:** the search omits a line that repeats an earlier one, if only rows of that header are between them. Rows that a release has counted keep their start, so an upgraded feed neither repeats a row nor returns to the skipped ones.
- **Failed first:** of 12,000 generated files, 14 that were read correctly became wrong, because a `Total` below an earlier copy of the header counted as a row. A summary now ends the comparison. After that none did, and no correct file's sample changed.
- **Regression:** the independent check of this fix found that one or two leading rows such as `Min,700` below a copy of the header were read as data, and refused. The name of a statistic in the time column now ends the comparison too. A leading summary with a real time cannot be told from a row, and is read as one.
- **Test:** `tests/feed/test_repeated_headers.py`. Feeds of the three releases were also continued on real processes, except in [one case](upgrade-with-header-above-each-row.md).
- **Cost:** a row of units that repeats with the header is refused at its line, as it is later in a file. Title blocks that repeat their own header above other rows of numbers need `--header-line`. If an unreleased build fed such a file, a new parse from its start finds other rows, and the feed stops.
