# Numbers in a column such as `num_comments` reach `build_batch` as text (open)

- **Found by** the independent test of the clients.
- **Showed as** the committed values 1010, 1111 and 1212 for `2 * rows["num_comments"]` of 10, 11 and 12, with exit 0 and no notice. The manual says that the first three rows decide a column's type. A plain conversion to `float32` gives the right values.
- **Cause:** `infer_kind` makes text of every column whose name ends with `note`, `comment`, `remark`, `description` or `annotation`, or their plurals. No option overrides that for a user's model.
- **Proposed fix:** for a user's model, apply the name only if the first rows have no number in that column. An existing read log must keep its type, since its checksums cover the parsed values.
- **Test:** `test_numbers_in_a_column_named_like_a_comment_are_floats` in `tests/known_bugs/test_feed_inputs.py`, an expected failure with a passing control.
