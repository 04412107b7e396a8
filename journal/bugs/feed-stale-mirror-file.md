# A mirror's short stale file was fed again

- **Found by:** Random rotations with logrotate and `rsync`, from the independent test of the clients.
- **Symptom:** A mirror without `--delete` kept `a.csv` with three rows. They were repeated when its longer rotated part was overwritten.
- **Cause:** A current file with up to three rows of a removed part counted as a later part with equal values.
- **Fix:** A file that is older than the removed part is no later one. The feed stops and offers `--continue-file`.
- **Test:** `test_short_stale_file_of_a_mirror_is_not_fed_after_its_rotated_part_is_deleted` in `tests/feed/test_rotated_names.py`.
- **Cost:** None.
