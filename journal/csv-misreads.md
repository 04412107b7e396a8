# Files that were misread

Each kind below was accepted with a wrong result, or refused although it is ordinary. The guard against overcorrection
was the batch digest of the real data sets: it is unchanged for Milan, for CESNET, and for the NAB files tried, except the one with a clock change.

The rules under Counters and A second id were later replaced: see [column-roles.md](column-roles.md).

## Times

The clock time and the zone went to pandas, and from there to dateutil. Probing it found more than the inverted
`UTC+02:00`: `UTC +02:00` was read as UTC, and `12-30-00` as 12:00. Patching the input for each case would leave the next
one, so a grammar now accepts the whole cell or refuses it. Zone names come from `zoneinfo`.

## Jitter

Slots were counted from the first row, with the median difference as the interval. With 2 s of jitter the median is off by
milliseconds, which adds up to whole slots in a week of one-minute polls.

| Option | Result |
|---|---|
| Round the interval, or fit one line to all times | Not built. Both fail for a poller that sleeps 60 s after each poll, or restarts at another phase |
| Round each difference to whole intervals | Not built. A stretch of faster polls collapses into one slot |
| The same, but count close rows from the start of their run | Chosen. Exact in tests with 25 s of jitter at 60 s, and across a gap of 2,000 polls |

The NAB file with a 64-minute jump now has 12 empty slots instead of 11.

## Counters

Names alone do not tell: `bytes_total` is a counter in Prometheus and a sum per interval elsewhere. The values must rise. None of the
583 real series is taken for a counter, nor is any of their 80,548 windows of 48 rows, and 1 of 161,570 windows of 24 is.

We first excluded only exact straight lines. A test with a ramp that was rounded to integers then came out as a counter, so the
tolerance is now the values' last digit. A gauge that only rises, such as disk usage, cannot be told from a counter. At first it was
differenced with a notice, which is a wrong result. Refusing every rising series would refuse every SNMP export. Now a rising series with
the name of a flow is a counter, and any other is refused. The name also admits constant rates and rare events, which were trained as levels.

A stream first judged each batch by the rows up to it, so a smooth morning ramp was a counter for some batches. It now includes the rest of
the read, up to 1 MiB, and the checkpoint stores the result. The cost: such a series' batches depend on how many rows had arrived.
A live feed that has seen only the ramp still differences it, and reports when that ends.

A decrease is a wrap only if the implied rate is plausible beside its neighbors.
Otherwise a reset at 3 billion would be a burst of 1.3 billion.

## A second id

| Option | Result |
|---|---|
| Every text column is an id | Not built. A status column would cut each series into pieces, silently |
| Refuse every varying text column | Kept only for tables with no id. With an id, it would refuse correct files with a status |
| More names, and a test on the times for the rest | Chosen |

The test asks whether a column's values alternate faster than each of them recurs. At first a numeric column also had to explain
uneven times, which merged numeric ids at even offsets, and all ids whose time ranges do not overlap. Both patterns are now refused.
Cyclic and stepwise measurements have them too, so calendar and state names are exempt, and a numeric column needs one more sign: uneven
offsets, a position before the measurements, or jumps in a measurement. A trailing numeric id with none of these is still a value.
The feed refuses and does not split by
itself, because a stream may have submitted batches by the time that the evidence arrives.

## Units and words

For the forecaster, every column without another role is parsed for numbers, so its first rows no longer decide whether it exists. A user's
model still receives `12 Mb/s` as text, because existing `build_batch` methods may parse it.

## Exports of monitoring tools

We wrote 65 files in the layouts of Grafana, Prometheus, InfluxDB, Zabbix, PRTG, Cacti, RRDtool, LibreNMS, pandas and spreadsheets.

| Misread | Cause |
|---|---|
| `18:00 - 18:05` | The end of the range was taken for a zone offset. Offsets must now exist |
| `1.63K io/s`, `(1627.39)` | In a column that starts with them, they were gaps, which left only the small values |
| A status code that is present in some polls | Too few repeated times for the check, so the rows were averaged |

Cacti's preamble, PRTG's sums, Zabbix's `clock`, empty Prometheus labels and an unnamed pandas index were refused, and are now read.

## Rewritten forms

We ran 177 rewritten forms of three samples. One was misread: whole spreadsheet day numbers in a `date` column were taken for an index.
That is fixed. Full-width digits, negatives in brackets and a trailing minus are still refused, with the line and the value.

## Cells with two readings

| Misread | Wrong assumption | Rule now |
|---|---|---|
| Ten days of `03.01.2024` became ten months | Dots imply day first | Dots are like slashes, which removed a special case. `31.01.24` now needs `--date-order` |
| `202403010000` was a Unix time in 1976 | Only a few column names hold compact dates | Any time column does. Other digit strings that fit a date are refused, unless they are Unix times of 2001 to 2033 |
| `DATE_ID` and `HOUR_ID` gave 24 daily series | A clock time has a colon | Hour and minute columns complete a date |
| 51 of 576 cells, `2G` and `3G`, were gaps | A cell alone shows a radio generation | The column decides. One that starts as text and has both forms is refused |

Choosing the date order with the most even spacing was not built: monthly and daily rows are both even, and the result would depend on how many rows had arrived.
