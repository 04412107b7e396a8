# Sources other than CSV files

**Problem.** Operators' data is in Parquet, JSON lines, S3, Kafka and Prometheus. The feed's inference of times, ids and counters, and its identity of files, worked only on CSV text.

## Options

| | |
|---|---|
| A typed reader for each format | Not built. The proposer works on cells of text, so each rule about times, ids and counters would exist twice, and a file that is converted would lose its identity |
| **Write each record as CSV text** | Chosen. Parquet and JSON lines are decoders like gzip, S3 is another way to list and open files, and Kafka and Prometheus yield records with offsets to one `RecordSource` |

It costs speed. `load_series` of 1,000,000 rows in 1,000 series, on one core of a machine with a load of 65 to 100, three alternating runs in seconds. The two columns are separate runs:

| | First version | Now |
|---|---|---|
| CSV | 7.6, 5.1, 4.7 | 4.7, 4.5, 4.1 |
| Parquet | 23.7, 18.9, 21.2 | 5.6, 4.9, 4.1 |
| JSON lines | 27.1, 25.3, and one run that was cut off | 18.3, 12.6, 12.3 |

Arrow quotes every string, and text with quotes takes the reader's slow path. Parquet blocks are now written without quotes where that is possible. Flat JSON records skip the flattening.
JSON lines are still decoded by a Python loop, several times for each file, and a growing file from its start. The network sources' speed was not measured.

## What failed

- The proposer guessed the header of the generated text. It refused a file with only text, and split a field `a;b` in two. The header is now given.
- A Kafka record with unrelated fields stopped the feed without an offset, and could not be skipped. Fields that give no layout now make their record invalid.
- A series without an id was named after its partition. The topic is now the stem of all partitions.

## Prometheus

It has no offsets, so one is made of the sample's time and its index among the samples of that time. That holds only for times whose samples are all stored, hence `delay`.
After each window the reader asks for the last sample of the one before: retention deletes the oldest first, so that proves that it has left no gap.

The API cannot list samples by their arrival, so at first a later one was missed. Then the position had the number of samples since the start of the previous hour, and the
reader downloaded and counted them again. That missed a backfill, and samples that `out_of_order_time_window` admits. Now the position has a count for each of up to 64 ranges
since `start`, and the server counts. A new range begins at each hour, and two empty or else the two shortest older ones are merged. A year's counts take under 1 KiB.

| Rejected | Why |
|---|---|
| One total in the cursor | Retention lowers it, which hides as many late samples |
| A count for each hour in the state file, and their total in the cursor | A lost state file would hide late samples behind all that retention has deleted, and the file would have to agree with a restored job |
| A partition for each hour or day | It reuses the table of positions, but a lost state file would then need the job's log |
| Never lowering a range's count | Safe against a server that omits samples without a warning, but a partly deleted range would hide late samples until it expires |
| No count of hours that are old by the clock | After an outage of remote writes, old hours are still being filled |
| Feeding the late samples to a model that takes rows | A count does not say which they are, and a cursor cannot hold a set. Series are sets, so they are simply read again |

`count_over_time` was first rejected for two reasons, and both have a remedy. It drops the metric's name, so two metrics with equal labels collide: a selector without a name is
counted by metric. Prometheus 2 includes the start of a range and 3 does not: the query subtracts a range of 1 ms with the same start. Only 2.42 was run.

Seconds for 1,152,000 samples of 100 series in 48 ranges, in three alternating runs on three cores of a busy host:

| Selector | The server counts | Download and count |
|---|---|---|
| With a name | 0.21, 0.20, 0.13 | 5.05, 4.84, 4.92 |
| Without | 0.38, 0.37, 0.30 | 5.42, 5.31, 4.52 |

The feed waits for each count, which covers the whole history, and its interval is at least 20 times its duration. A count cannot show late samples if as many of their
range were deleted since the last one. The first version kept its counts in memory if a position's offset and digest were the expected ones. The proposer's sample had
just left the same two behind, with the late sample already counted, so the test of the backfill still failed. The whole position is now compared.

## Partitioned data sets

A part's `KEY=VALUE` directories become columns. The first version stopped there, and the forecaster then trained on `year`, `month`, `day` and `hour` as gauges. A key is now never proposed as values.

## Rules for CSV that applied to records

A record such as `{"text": "# a"}` was dropped as a comment, and one with `Total` and a null as a summary. A string `1,5` could make the comma the decimal mark of a file's real numbers.
These rules describe what people write around a table, so none applies to records now.

## Pacing

Deriving `--rows-per-batch` from the data's rate was rejected without a run: it cannot go below one row, and a history would be read at the speed of real time. Batches are due by the clock instead.
They pause when the source does, since training on the same windows would hide a dead source from the alerts.

## Late samples and changed topics

The feed finds samples that were stored later than `delay` by counting the last one to two hours again: at its start, at each full hour, and at most once a minute.
For the forecaster it then reads them. For a model that takes rows it cannot tell which they are, so it stops: raise `delay`, and pass `--continue-file samples` to continue without them.
Prometheus refuses a sample that is over an hour older than its newest. If you backfill such samples or set `out_of_order_time_window`, they are fed only within `delay`.

| Situation | Result |
|---|---|
| A record is malformed | An error with its partition and offset. With `on_invalid = "skip"`, the offset is in `PRODUCER.rejected.csv` |
| A record has a new field | Like a file with a further column. If the fields give no valid schema, the record is malformed. State `layouts` if such a record is among the first 250,000, which are the sample |
| `build_batch` raises for valid rows | The feed stops there, until an update of the model accepts them |
| Retention has deleted unread records after a position | Refused. `--continue-file PARTITION` continues without them |
| A partition ends before its position, or has another record there | Refused, since the topic was replaced or truncated. A new `--producer` reads it from its start |
