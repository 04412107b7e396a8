# The rotated parts of an idle port were not fed

- **Found by:** The independent test of the fix.
- **Symptom:** Without timestamps, each part after the first was skipped, even with `--new-file '*'`.
- **Cause:** Equal bytes with a related name proved a copy, although a repeated line identifies no file.
- **Fix:** Such a file follows its inode and modification time. Otherwise its identity is in doubt.
- **Test:** `test_equal_parts_of_an_idle_port_stop_the_feed_until_they_are_declared` in `tests/feed/test_equal_files.py`.
- **Cost:** Such a spool needs `--new-file '*'`.
