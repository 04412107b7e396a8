# An overwritten file with a numbered stem was fed twice

- **Found by:** The independent test of the clients.
- **Symptom:** An export overwrote `10.0.0.1.csv`, and all 80 overlapping rows were fed again.
- **Cause:** The name alone counted as proof that a rotation had reused its number.
- **Fix:** A number counts as a rotation's only if the file that is rotated is listed or was read, or if it follows the extension and the name has a new inode.
- **Test:** `test_overwritten_file_with_a_numbered_stem_is_refused` in `tests/feed/test_file_identity.py`.
