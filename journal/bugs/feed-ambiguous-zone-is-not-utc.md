# BST in a title or a zone column was read as UTC

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** An unresolved zone counted as no zone.
- **Fix:** It is refused until `--ambiguous-zone` states it.
- **Test:** `test_ambiguous_zone_is_not_utc`.
