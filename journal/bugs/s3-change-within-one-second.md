# A change of an S3 object within one second was missed

- **Found by** a reading of the manual's limits.
- **Showed as** no error for a replaced object of equal size, if the server's clock was behind.
- **Cause:** the feed's clock decided whether the second of a modification time had ended.
- **Fix:** a later second in the listing, or a second on the monotonic clock since a listing, decides that. Each read compares the ETag. pyarrow's listing has no
  ETags.
- **Test:** `test_change_with_equal_size_and_time_is_found` in `tests/feed/test_s3.py`.
- **Cost:** the objects of the newest second are read once more.
