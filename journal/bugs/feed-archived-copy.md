# `--follow` fed an archived copy at once

- **Found by:** The independent test of the clients.
- **Symptom:** `gzip -c a.csv > a_20240614.csv.gz`, and `rm a.csv` 1 s later, repeated 100 of 100 rows.
- **Cause:** Only a copy with a related name waited for its original's removal.
- **Fix:** Every recent copy waits. The random test of file operations now archives under unrelated names.
- **Test:** `test_copy_with_an_unrelated_name_waits_for_its_original` in `tests/feed/test_file_identity.py`.
