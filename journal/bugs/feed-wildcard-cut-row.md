# `--new-file '*'` fed the rest of a cut row

- **Found by:** The independent test of the fix.
- **Symptom:** After `copytruncate` cut a row in its first cell, the second half was trained on.
- **Cause:** Any matching pattern disabled the refusal.
- **Fix:** Only the file's own name disables it.
- **Test:** `test_wildcard_does_not_declare_the_rest_of_a_cut_row` in `tests/feed/test_equal_files.py`.
- **Cost:** None.
