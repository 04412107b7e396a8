# An edit in the middle of a grown file went unnoticed

- **Found by:** The review of known limits, confirmed by the independent test of the feed.
- **Symptom:** An edited row of a 5 MB file was accepted.
- **Cause:** Only the first and the last 1 MiB were compared.
- **Fix:** The CRC-32 of all bytes read is compared at a restart, and with up to 5% of the time under `--follow`.
- **Test:** `test_edit_in_the_middle_of_a_growing_file_is_found_by_the_deferred_verification` in `tests/feed/test_file_identity.py`.
- **Cost:** A restart rereads each changed file, without parsing it.
