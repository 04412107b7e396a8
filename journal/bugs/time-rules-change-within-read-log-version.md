# New rules for times stop a feed with a read log of version 5 (open)

- **Found by** the independent test of the fixes of the feed's times.
- **Showed as** `batch 13 is not the one that producer ... submitted earlier` for `YYMMDD` dates and for an elapsed time past 10^11. With a `utc_offset` of -300 minutes, the advised `--ambiguous-zone` gave `the first 150 rows differ`. Feeds of release 5548648 continue.
- **Cause:** b2e216a and 9b99776 changed the times of these rows within version 5. The feed rebuilds the last batch, or parses the fed rows again, by the new rules.
- **Open:** no fix has been tried. No release writes version 5.
- **Test:** `test_read_log_of_version_5_continues_with_new_rules` in `tests/forecasting/test_time_notations.py`, which is expected to fail.
