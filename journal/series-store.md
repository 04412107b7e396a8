# A series is a set of observations

## Problem

A series was a list in the order of reading. A row that was read twice was stored twice, so the feed had to know exactly which bytes it had read,
through every rotation and copy. The roles of columns came from names and a file's first three rows, and were checked again on a preview store for
each read. Eleven rows of the known issues were about ids, counters and series, and each earlier fix had added a rule.

## Decision

- **A series is a sorted set of (time, value).** Files need no identity, and a lost state is rebuilt by reading the source again.
- **The cursor is a row count and the latest time.** After a lost state, two numbers are lower bounds of the distinct rows so far: the rows that
  the new state has added, and the cursor's count plus the added rows after the cursor's time. Batches follow the larger one, so none is repeated.
- **The store is two arrays**, with a segment for each series. One vectorized binary search finds repeats and insertion points, and only the points
  after a late row move. Appending is the case in which none moves.
- **Ids are proposed once, from the sample. Collisions and roles are checked when a series is laid on its grid**, which precedes every use. That replaced
  the preview store and the lists of confirmed and wrapping series.
- **A role belongs to a metric, and most of its series decide whether it is wrong.** A single series that contradicts it is named and omitted.

## Options

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Layout | One sorted array per series, as in [the feed's prototype](feed-schema.md#the-prototype) | A Python call per series and read. A poll of a large network has one row per series | Segments of shared arrays |
| Interval | One per source, inferred and stored | Tables mix five-minute, hourly and monthly columns, and a poller's interval changes | Per series. The key overrides it |
| Files of two devices with one id | Telling a device's number from a timestamp in the name | Two known issues: `1900` is both, and so is `20240310` | The files have different values in one slot, or take turns. A name without its timestamps is only further evidence |
| A gauge that rises | Stopping at the first such series | Among thousands of cells, one rises for a morning | Stopping if half of up to 64 series do |
| 32-bit wraps | Always requiring `max_rate` | It refuses idle ports, and files that have `ifSpeed` | Requiring it above 2^28 a poll |
| | A regression on the lateness of polls | It found only some fast counters, which the bound now covers | |
| Consecutive values of an unknown number | Always refusing | A count of licenses has that form | Refusing on equal lengths or a jump. The rest is a stated limit |
| An increase across missed polls | Its mean over the gap | It needed rules for hidden wraps and for the hour that local time skips | A gap |

## Measured

The host ran other jobs, so the times vary. Each was taken on one core unless stated.

| | Result |
|---|---|
| CESNET, Milan and NAB against `4c704af5` | 582 of 583 series are equal. One slot of NAB has rows with one time, and its repeated values now count once |
| A stream's tensors against `4c704af5`, for a Milan file and two generated ones with counters and jitter | All 445 batches are equal |
| The 665 inputs that the tests of `4c704af5` load | 639 equal, 7 different, 19 refused. Most refusals ask for `max_rate`, and most differences are gaps at missed polls |
| 50,000 cells in 40 files of one poll, with a `status`, an `rx_bytes` and one rising cell | No key is needed. 425 batches in 30 s on two cores, with 777 MB of memory. After a lost state, none again |
| `python -m benchmarks.series_store`, three runs | 321,000 to 380,000 new rows a second, and 644,000 to 677,000 repeated ones. 20 bytes of state per observation |
| The same with 1,000 cells and 32 rows a batch, under the profiler | 4,700 rows a second. Drawing the windows takes 78% of the run |
| Loading CESNET, alternating with `4c704af5` | 15.0, 16.2 and 17.4 s, against 15.7, 10.0 and 11.8 s. Half of it is the proposal, whose sample is the whole source |

## Wrong guesses

- *A role can always be decided from the sample.* 32 MiB of a network with 50,000 cells has fewer than 24 polls, and a long table gains metrics later.
  Hence the role `value`.
- *The rows that a call adds are the rows to count.* A stream that starts with its newest row drops those before its 16,384 retained ones. After a lost
  state it adds them in larger slices, and would have counted more of them. A row now counts only if it is still retained after its call.
- *A description such as `sysDescr` never divides series.* With it exempt, a replaced device's counter gave a spike of 10^12 that the old code refused.
- *Ids need checking only in the sample, since merged series collide later.* Two that take turns evenly do not collide: they look like one series with half
  the interval. So unused text keeps the role `attribute`, and the sample's check is repeated on the recent rows.
- *The check of a gauge is cheap.* It looked for failed polls in a Python loop over decreases, and a gauge decreases in half of its rows. The loop is gone.
