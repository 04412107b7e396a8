# A stored schema for CSV input

## The problem

The reader of 4c704af5 decided each file's header, types and time columns from its first three rows, as they arrived. Anything that three rows did not show
needed state that followed the file: sets of candidate notations, rows held back, a history of labels, a history of headers, and "legacy" rules so that a second
parse agreed with the first. Each fix added such a rule, and the README's table of misread files grew from 7 rows to 30. Half of them were about headers, summaries and
times, and nearly all had one cause: the evidence was in row 4 or in the next file, after the decision.
Of the 10,594 lines of `feed/` and `forecasting/`, 3,470 only guessed a column's meaning or a file's identity.

## The prototype

A prototype of 975 lines tried the schema, [the series as sets](series-store.md), and [the identity and the cursor](feed-identity.md) together. It had no persistent state,
no part in the coordinator and no commands. These figures are its own, and not the product's:

| Check | Result |
|---|---|
| The README's 45 rows about the feed | 18 right, 17 messages that name the key, 5 undecidable, 3 about the conversion and not run, 2 open |
| The three data sets, and the tutorial's file, without options | 583 series equal to those of `4c704af5`, but for one slot with duplicates; 200 equal batches |
| 216 generated spreadsheet files | All right. In cp1252, a message names `encoding` |
| Random rotation, crashes, restores and lost state | Each row once in 200 of 200 runs, for series and for rows. With deletions, no repeat |
| Read logs of version 5 | 120 of 120 converted with each row once |
| 194 MB of series | 510,000 rows a second, against 104,000. With the default 32 rows a batch, building windows dominates: 4,300 a second in both |

## Options

| Option | Result on the inputs of the old tests |
|---|---|
| A library's sniffer | DuckDB silently read `02/01/2024` with the day first, `3.500` as 3.5, and a title as the header |
| The prototype, which lists `strptime` patterns, and refuses whatever is in doubt | Of 632 inputs that the old reader loads: 266 equal, 19 different, 347 refused |
| The old grammars of dates and numbers, without their state, and one proposer on a large sample | Of 665: 636 equal on the first run, 12 different, 17 refused |

The inputs were captured by wrapping `load_series` during the old tests of `tests/forecasting` and the feed's known bugs, so the two counts differ. "Equal" compares each series' length, last
slot, sum and interval. In the end 639 are equal. Of the 19 refusals, 12 are 32-bit counters that can hide a wrap, 2 are weeks that ISO 8601 lacks, 2 are short numbers with two readings, 2 have `cpu` as an id and as a value,
and 1 has an unknown id. Of the 7 that differ, 3 are a counter's gaps, 1 is an id that starts empty, 2 gain a series for a local `hour`, and 1 gains a series that was taken for a time table.
34 inputs that the old reader refused now load. Of 145 variants of two tables, as spreadsheets and people save them, another delimiter, encoding, title, date or number notation changed the result once: a model that takes rows gets spreadsheet days as numbers, as before.

The prototype's mistake was to treat a grammar as a guess. `31 Jan 2024 6:05 PM CEST` has one reading whatever the other rows say, so the reader may accept it without a
stored pattern. Only what a single cell cannot show is a key: the order of day and month, the decimal mark, whether `-05:00` ends a range. With such a key unset, a cell is valid if it has one
reading. So a file whose sample has only integers does not stop at its first `1,5`.

## Decisions

**One layout per header.** A flat schema cannot read a directory with a time table, an InfluxDB export whose blocks have different tags, or a file that a spreadsheet saved again with
semicolons. Roles stay global by name. The cost: `cpu` cannot be an id in one file and a value in another, which the old reader allowed.

**The layout stores titles, not names.** `Time (UTC+02:00)` and `Time (UTC-02:00)` have the same name, and a part without a header needs the zone too.

**Units are skipped by their text, not by a count.** The first version of the schema had `skip_rows = 1`. A later file without the row of units would have lost its first row silently. An
entry in `skip_lines` loses nothing, and other units are refused.

**Python's `csv` splits lines with quotes, and pyarrow everything else.** pyarrow's CSV parser gives no line number for a record of several lines, and does not accept a space before a quote.

**Short numbers as dates are chosen by order and spacing.** The old rules were a list of ranges and exceptions. Spacing alone was not enough: `200101` to `201212` fills every month as `%Y%m` and as
`%d%m%y`, and only the first is in the order of the rows. With both tests, `DDMMYY` is read and no longer refused.

**The code did not shrink.** The reader without its state has 1,300 lines, against 2,454. The proposer, with the forecaster's time columns in `forecasting/`, adds 1,460, and replaces about 550 there. The knowledge of
notations is the same size wherever it runs. What went is the state that carried decisions from row to row.

**Each file is compared with its layout before its rows are read.** The reader alone stopped at `13/06` or `1,5`, after it had fed `12/06` as December 6 and `1,250` as 1250. A check in the sample missed
later files. Reading each file by its own evidence was rejected: the reading of a growing file could change, and with it the digest that identifies it. So the feed stops, and a key for a prefix of the
name resolves it, also after a rotation. Comparing a one-day file with the other files' times was rejected too: daily files named `01-01`, `01-02` sort so that the swapped reading always continues them.

**A stream withholds its recent collisions.** The refusal needs 20 of 48 rows, since local time and revised rows collide too. Until then a late id was averaged into batches. Such slots are now gaps while
a refusal can still follow. The rows that the id check needs are stored, since with one poll per run it saw no history.

## What failed

- The first proposer skipped any rows above a file's first header as titles. That is exactly a part that `copytruncate` cut, whose writer later restarted and wrote a header. A row there is now read, or
  refused if it can be a parameter.
- Week 53 of a year that has 52 was first given the Monday of the next week 1, and so averaged with it. The old code moved all earlier weeks back, which no rule for a single cell can do. It is now invalid.
- Checking whether `Total` equals the sum of the rows above looked like evidence. It is not used: a rounded or distinct count fails it, and a category can pass it.
- Each call of a pyarrow regular expression compiles it again. With one call for each column of each sampled file, 2,000 files of 20 rows took four times as long as before. The sample's columns are now joined first.

## Speed

`load_series`, with the proposal, in seconds. Old and new ran at the same time on one core each, three times, on a busy host. All series were equal.

| Input | 4c704af5 | With the schema | Peak memory, MB |
|---|---|---|---|
| CESNET, 32 files, 576 series | 7.2 to 7.8 | 7.4 to 8.0 | 281, 714 |
| 2,000,000 rows of 1,000 ids | 21.8 to 23.0 | 10.6 to 17.8 | 533, 806 |
| 600,000 rows, quoted, with decimal commas | 9.6 to 13.7 | 10.0 to 10.2 | 193, 632 |
| 300 rows of 1,500 columns | 3.2 to 3.4 | 6.4 to 6.5 | 73, 227 |
| 2,000 files of 20 rows | 5.1 to 5.3 | 15.5 to 18.4 | 78, 165 |

A source that fits into the sample is parsed twice. Small files and wide tables pay for the regular expressions that pyarrow compiles in each call. The sample and its copies take up to 450 MB.

## Three checks that came too late

| Problem | Rule | Cost |
|---|---|---|
| With `--follow`, a growing file's notation was checked with 5% of the time, so the rows of a second day could be read in the wrong order | It is checked before each read until its rows exclude another notation, and never afterwards | One check of 32 MB takes 0.7 to 1.2 s. Only a file that has shown no decimal mark, or one day up to the 12th, repeats it |
| A stream submitted up to 14 batches after a metric began to contradict its role, although it had read the rows that show it | Up to 8 series of each metric are checked with a whole chunk before its first batch | 0.02 of 1.69 s for 590 batches of 500 series, in one run. Rows that arrive one by one still need their evidence |
| A first row such as `[deleted],[removed],` or `(100),(200)` was skipped as units, and so was each equal row. All 7 such test files lost rows or got a message about a later line | A line with brackets is units only if it has one above a number or a date. Otherwise the command asks | `(name),-` and `(1),(2)` now need a key. Reading them as rows was tried first, and silently added a row |

## The rules of inference

[The manual](../docs/notations.md) lists them.

## A first row that looks like units

`a,(none)` or `a,<1` below `name,load` was skipped as units without a message, even with `skip_lines = []`. Such a line now needs a key if it has a word in a column of
text, and neither a known unit or type above the numbers nor text above the dates. The first rule counted a word above an empty column too, and refused pandas' `,mean,max`.
Refusing every unknown unit would stop ordinary exports, so the other lines are still skipped, now with a notice.
