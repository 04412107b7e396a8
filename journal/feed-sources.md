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

The API cannot list samples by their arrival, so at first a later one was missed. Now the position has the number of samples since the start of the previous hour, and the
reader counts them again. An hour leaves the count only after a sample two hours later was read, and by then Prometheus accepts none for it.

| Rejected | Why |
|---|---|
| `sum(count_over_time(...))` | It drops the metric's name, so two metrics with equal labels collide. The start of its range also differs between Prometheus 2 and 3 |
| No count of hours that are old by the clock | After an outage of remote writes, old hours are still being filled |
| Feeding the late samples to a model that takes rows | A count does not say which they are, and a cursor cannot hold a set. Series are sets, so they are simply read again |
| Counting the whole history, which would also find a backfill | Retention lowers one total, so each hour needs its own count, which no cursor has room for. The state file has, but each check would then read all history. Not built |

The cost is that a history is downloaded three times. Only one of them is converted to rows.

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
