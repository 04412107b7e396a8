# A valid cell of two lines was refused as a stray quote

- **Found by:** The independent test of the feed, before a release.
- **Symptom:** A file of `csv.writer` was refused, with no way to continue.
- **Cause:** A line with the field count of a row counted as one if any numeric column had a number.
- **Fix:** Most lines must also have no text in the other numeric columns. The remaining stop names both readings. Letting `--text-column` declare the cell was undone: a feed that had the option for another reason lost 40 rows to a stray quote.
- **Test:** `test_quoted_cell_whose_lines_have_the_field_count_of_rows_is_read` and the next in `tests/feed/test_row_selection.py`.
- **Cost:** Two stray quotes that form valid CSV are read as one cell if half of their lines have a word in a numeric column.
