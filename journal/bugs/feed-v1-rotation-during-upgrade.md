# A feed of release 0.1 was refused if its file was rotated during the upgrade

- **Found by:** The independent test of the clients.
- **Symptom:** The restart stopped with "has fewer rows than were fed earlier", also with `--new-file`.
- **Cause:** The replay of a version 1 log searched for a file only if its name was absent, and ignored declarations.
- **Fix:** It also searches if the name has other first rows, and it applies `--new-file`.
- **Test:** `test_name_that_got_a_new_file_during_the_upgrade_is_fed` in `tests/feed/test_read_log_versions.py`.
