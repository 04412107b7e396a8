# A zip file that is still being written stops the feed (open)

- **Found by** the independent test of the clients.
- **Showed as** `cannot be decompressed: File is not a zip file`, and exit 1 of `--follow`, when a new `.csv.zip` took one second to arrive. A `.csv.gz` that arrives in the same way is fed. A restart continues once the file is complete.
- **Cause:** `_read_compressed_file` tolerates `BadZipFile` only if `is_following()`, which is false until the reader has received the first, empty extent. `ZipFile` reads the archive's directory before that extent is yielded.
- **Proposed fix:** without a start cursor, yield the empty extent before opening the decompressor. With that change, the test passes.
- **Test:** `test_follow_waits_for_an_incomplete_zip` in `tests/known_bugs/test_feed_inputs.py`, an expected failure with a passing control.
