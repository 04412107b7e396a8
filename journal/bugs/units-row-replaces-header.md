# A row of distinct units replaces the header (partly open)

- **Found by** the independent test of clients.
- **Showed as** the series `link/mbps` and `link/ms` for `time,traffic,latency` above `UTC,Mbps,ms`. A line such as `ERROR,a,timeout` among the first three rows has the same effect, and hides the rows above it.
- **Cause:** a row counts as units only if it repeats a cell, or has one that starts with no letter. Otherwise the file has the form of a title above a header. The rows above an `ERROR` line likewise have the form of a report's block of parameters, which the manual allows.
- **Fix of the units:** known units cannot decide alone, since `day,bytes,packets` is a header. A line counts as units if the line directly above names a time, and it has a time unit such as `UTC` there and a known unit elsewhere, or only names of types.
- **Fix of the lost rows:** the search for the header is unchanged. Afterwards the feed stops, and names the lines, if the titles contain a header and a row with the types of the data. That row must start with a number or date, or have a number beside a date or an id that the data repeats. A block stays a title if only the later header has its time column, or if an empty line or a title separates two different headers. It stays a row if only the earlier header names a time.
- **Failed first:** without the comparison of time columns, `date,rows` and its row above `time,load` were refused.
- **Regressions** that the independent check found, both repaired: `Time,eth0,eth0` above `UTC,bytes,packets` was refused for its repeated titles, and so were parameters above a header with `Period` or `Interval Start`. Such words now count if the earlier header has no time, or is a separate block. With `Zeit` the file is still refused.
- **Measured** before those repairs: of 5,000 generated files, 150 misread ones and 68 refused ones are now read, and 255 misread ones are refused. None that was read correctly is misread, and 69 are refused; those inspected have a block such as `lat,lon` and `53.8,-1.5` directly above a table of the same types. The first 20 kB of 41 public data files give the same headers and row counts. Feeds that each of the three releases had started continued on real processes through an append, a compression and a new file.
- **Open:** unknown units and a stray line directly below the header still name the columns. `a,5` above `ERROR,timeout` cannot be told from `Interval,300` above `site,value`, and a refusal would stop every such report. The same holds for rows that an empty line separates from a different header, or that precede a header with another width or time column.
- **Test:** `tests/feed/test_repeated_headers.py`, with expected failures for the open cases.
- **Cost:** the refused blocks need `--header-line` or an edit. Files that a release has counted keep their reading, but the next file of that feed gets the header's names instead of the units.
