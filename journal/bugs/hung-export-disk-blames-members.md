# An export to a hung disk blamed the workers

- **Found by** the third audit of the promises.
- **Showed as** "no member of stages [0, 1] serves step 1".
- **Cause:** a download process that blocks in a write looked like one without a source.
- **Fix:** a process reports every 0.1 s, so the error names those that have stopped, and the output's disk.
- **Test:** `test_export_to_a_hung_disk_blames_no_member`.
- **Cost:** none.
