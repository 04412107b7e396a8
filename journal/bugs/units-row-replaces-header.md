# A row of distinct units replaces the header (open)

- **Found by** the independent test of clients.
- **Showed as** the series `link/mbps` and `link/ms` for `time,traffic,latency` above `UTC,Mbps,ms`. A line such as `ERROR,a,timeout` among the first three rows has the same effect, and hides the rows above it.
- **Cause:** a row counts as units only if it repeats a cell, or has one that starts with no letter. Otherwise the file has the form of a title above a header. The rows above an `ERROR` line likewise have the form of a report's block of parameters, which the manual allows.
- **Open:** no fix was tried. Known units cannot decide alone, since `day,bytes,packets` is a header of only such words. A new rule would also rename the columns of a running feed's next file.
- **Test:** `test_row_of_distinct_units_is_no_header` in `tests/feed/test_repeated_headers.py`, an expected failure.
