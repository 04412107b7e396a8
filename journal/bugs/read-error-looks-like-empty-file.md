# A read error looked like an empty file

- **Found by** an independent test of the feed's sources.
- **Showed as** an `IndexError` after an outage of S3, or when a JSON lines file got its first line during a probe. An unreadable source was reported as having no
  rows.
- **Cause:** `read_start` returned no bytes for any error, and the two reads of a probe could see different sizes.
- **Fix:** it raises, and decoders read only the listed size. A failed listing of a directory, and an `OSError` of a user's reader, are retried like S3's.
- **Test:** `test_each_read_error_is_retried_or_named` in `tests/feed/test_source_rules.py`. It fails each read in turn.
- **Cost:** none.
