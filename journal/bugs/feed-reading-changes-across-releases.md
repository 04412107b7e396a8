# A corrected reading would refuse released read logs

- **Found by** reading the code, before any release had the fault.
- **Cause:** row checksums cover parsed values, and row counts include the summary rows that a release took for data.
- **Fix:** a position from a read log up to version 4 keeps the old parsing rules for exactly the rows that it counted. Old rules for the whole file would continue the misreading, and comparing bytes is impossible for a pipe.
- **Test:** `test_rows_after_misread_ones_are_fed_once`, with a read log of each release.
