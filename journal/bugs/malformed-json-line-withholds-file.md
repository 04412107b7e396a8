# A malformed JSON line withheld the rest of its file

- **Found by** an independent test of the feed's sources.
- **Showed as** 900 valid rows that were never fed, also with `on_invalid = "skip"`. A field that first appeared after 1 MiB did the same, and so did Python's `NaN`.
- **Cause:** the encoder raised for the file, and `--follow` waited for that error as for an upload.
- **Fix:** the encoder writes a marker line, which the one CSV reader rejects as a row, or leaves waiting if it is unterminated. A first pass collects the fields of
  all lines. `NaN` is `null`, and `Infinity` is the cell `inf`.
- **Test:** `test_malformed_record_is_one_invalid_row` and `test_nan_is_a_gap` in `tests/feed/test_source_rules.py`.
- **Cost:** one more pass over a changed JSON lines file; see [the rules](../source-rules.md).
