# A column of zones whose first cells are empty is ignored

- **Found by** the independent test of clients.
- **Showed as** 124 slots for 100 consecutive polls, of which all but the first three have the zone `CEST`. A notice names `tz` as a column without numbers. With `+02:00` the file is refused.
- **Cause:** a column without sampled cells counts as numeric, and its words as gaps.
- **Open:** no fix was tried, for lack of time. Applying the column would move the rows of a running feed, which needs a new version of the read log.
- **Test:** `test_zone_column_that_starts_with_empty_cells_applies` is expected to fail.

The design in [A stored schema for CSV input](../feed-schema.md) has since replaced this code and its test.
