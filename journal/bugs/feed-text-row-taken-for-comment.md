# Rows whose text starts with `# ` were dropped

- **Found by:** The independent test of the clients.
- **Symptom:** 10 of 100 rows were lost, with exit code 0.
- **Cause:** The parsed cell was tested, so quotes and the other cells did not count.
- **Fix:** If the first column is text, a complete row is data if its first cell is quoted, and refused as ambiguous otherwise. Rows that an earlier release read keep its rule.
- **Test:** `TestCommentPrefix` in `tests/feed/test_comments.py`.
