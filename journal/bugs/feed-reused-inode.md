# A reused inode hid a new file where birth times are unknown

- **Found by:** The independent test of the fix.
- **Symptom:** With a simulated file system without birth times, only the first of four equal one-row files was fed.
- **Cause:** An equal inode number alone related the files.
- **Fix:** Without birth times, a modified file is related by its inode only if its size has changed and no scan has missed it.
- **Test:** `test_small_files_that_reuse_an_inode_are_fed_without_birth_times` in `tests/feed/test_equal_files.py`.
- **Cost:** None.
