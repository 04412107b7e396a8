# A column of numbers named `num_comments` was text

- **Found by** the independent test of the clients.
- **Showed as** `1010` instead of `20` for `2 * rows["num_comments"]` in `build_batch`, which received strings.
- **Cause:** a name that ends like `note`, `comment`, `remark`, `description` or `annotation` made a column text, whatever its cells.
- **Fix:** in a model's frame, such a column is numeric if its first three rows have numbers and no other text. The forecaster still names it as unused.
- **Test:** `TestColumnNamedLikeComments` in `tests/feed/test_row_selection.py`.
- **Cost:** notes whose first cells are numbers need `--text-column`, and the feed stops at their first word otherwise. A stream that an earlier release started keeps the text, since its read log has checksums of it. Only a new `--producer` gets numbers. A resumed `--steps` feed is refused if its last batch changes, and continues with `--text-column`.
