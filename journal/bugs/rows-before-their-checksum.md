# Rows were submitted before their checksum

- **Found by** an independent test of the feed's sources.
- **Showed as** 439414 committed for 939414, followed by "CRC check failed".
- **Cause:** a read returned the bytes before any error.
- **Fix:** a first pass finds the leading members whose checksums match, and only those are sampled, probed or read. The proposal to feed the rows before an early
  end was rejected: a slow upload of the corrupt file gives the same wrong value.
- **Test:** `test_nothing_is_submitted_before_its_checksum` in `tests/feed/test_source_rules.py`.
- **Cost:** each file is decompressed once more. The rows of a member wait until its writer closes it.
