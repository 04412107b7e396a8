# A subtotal beside an unusual date column was fed as data

- **Found by:** A lead of the independent test of the feed.
- **Symptom:** With `site,Period start,value`, a user's model received `LEEDS Total,,9` as a row.
- **Cause:** Such a date may be optional, so the label counted as a category, like `Bytes total`.
- **Fix:** A label that names the same column's cell of the preceding data row stops the feed, which names both readings. The parser's state keeps that row, so the result does not depend on the reads.
- **Test:** `test_total_of_the_preceding_group_beside_an_optional_date_is_refused` in `tests/feed/test_row_selection.py`.
- **Cost:** One more row per file in the read log. Such a label stops the feed until it is deleted or `--text-column` declares it.
- **Undone:** Skipping such a row, which [lost rows of a category](feed-category-dropped-after-upgrade.md).
