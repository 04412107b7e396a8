# One role for each column

## The problem

An audit gave eight files that the forecaster misread or refused. Most had one cause: roles were inferred for each series by
itself, again after each read, from all retained rows. An idle port had no evidence, so it was a level beside its neighbor's
counter. A 181 MB file took 148 s with inferred roles, and 98 s with stated ones.

## Options

| Option | Result |
|---|---|
| Decide in the column selector, from the first three rows | Not built. Three rows cannot tell a counter from a ramp. Row checksums also cover the parsed columns, so a new layout would refuse released read logs |
| Hold rows back until there is enough evidence | Not built. Batch boundaries would depend on how reads divided the rows |
| Check a series only when a batch draws it | Not built. Contradicting rows would be acknowledged before the stop |
| Divide by any column that removes repeated slots | Not built. A measurement with many values does that too. Only known attribute names divide by themselves |
| Decide above the parser, when a series first has 24 observations, and check each read with 48 earlier rows | Chosen. No batch exists before then, so the rows so far can be grouped again |

## What each change gains

| Change | Gain |
|---|---|
| One decision for all series of a metric | Idle counters give 0 |
| Names in two classes: counter (`ifInOctets`) and flow (`requests`) | Weekly totals and often wrapping counters stop with both options |
| Consecutive time ranges and daily cycles are no sign of an id | Capacity steps, flap counts and period numbers are read. The cost: an id with an unknown name, whose values never overlap in time, now gives one series |
| A bounded context, with the id test done once a column | The 181 MB file took 61 s and 68 s with inferred roles, and 60 s and 70 s with stated ones. The machine was busy, and the old version ran once, at another time, so only the ratios compare: 1.5 and 1.0 |

The batch digests of Milan, CESNET and NAB are unchanged, streamed and with `--steps`. None of 552 stretches of 120 of their rows
stops a stream that reads 24 rows at a time.

## Wrong guesses

We generated 25 kinds of column, with 40 seeds and 288 rows each, and read each whole and 12 rows at a time.

- We expected less code. The modules grew from 1,120 to about 1,440 lines. Failed polls, frequent wraps, attributes, contradictions
  and stored roles are all new cases.
- A fixed distance of 0.06 from the uniform distribution missed a counter that wraps several times a poll in 6 whole files and 29
  streams. The Kolmogorov-Smirnov bound misses none, and stops 2 streams of a noisy gauge near 2^32.
- Deciding only constant columns last stopped 25 streams with a rare error counter beside a byte counter. Ordering by the number of
  changes stops none.
- Requiring a quarter of a column's changes to share a slot missed two ids at 5 and 60 minutes with 30% of their rows absent. At 15% they
  are found, and random integers at regular, sparse or Poisson times are never taken for ids.
- A failed poll of a 32-bit counter passed as a wrap, because the jump back was among the neighboring rates.

## What remains

A stream that decides from 24 rows stops more often than a whole file: for a lone error counter in 36 of 40 runs, and for a smooth
temperature in 2.

A 32-bit counter whose increase stays between two multiples of 2^32 has the values of a slower one, and cannot be detected. One whose
increase crosses a multiple jumps between almost 2^32 and a small value, and two such jumps stop the feed, also with `--counter-column`.
The threshold is 0.9, because bursts on a link of 100 Mbps reach 0.87 in five minutes.

## The checks of a role

### Counters

These increases are gaps:

- A reset, and a wrap at 2^64. A decrease of a `counter32` is a wrap if it implies at most twice the highest rate near it.
- One across missed polls, or across a clock change in local time.
- One beside a failed poll that is logged as 0, -1, 2^32-1 or 2^64-1.
- A first increase from 0 that is over 100 times all later ones, since it may follow failed polls.

A 32-bit counter that gains over 2^32 between two polls has exactly the values of a slower one: links of 11 and of 125 Mbps, polled every five
minutes, give the same file. So a `counter32` that wraps, and gains over 2^28 in some poll, is used only if `max_rate` x `interval` is below 2^32,
or if the interface's 64-bit counter agrees. It is never used if that or the packet counter shows further wraps. A faster link needs 64-bit counters.

### Refusals

If the rows have two readings, the command stops and prints the line to add for each:

| Input | Key |
|---|---|
| The values of a column that is not an id share slots, or take turns with a period of less than a day | `columns` |
| The values of a column follow each other in runs of 24 rows or more, and none returns. For numbers, the runs have one length, or another column jumps between them. Names like `status`, `version` or `speed` are exempt, and so is one label beside empty cells | `columns` |
| A second id has values that hold for a while and return, and no slot repeats without it | `columns` |
| Several files have different values for one id in the same period | `file_id` |
| Rows collide: 20 of 48 consecutive ones share a time with another value, or share a slot with a very different one | `columns`, `time_column` or `duplicates` |
| In a stream, an `attribute` such as a column of `offline` later has numbers | `columns` |
| A `counter` often decreases, or a `gauge` only rises. Without a flow's name, it may rise rarely or at a constant rate | `columns` or `metrics` |
| A flow is constant and there is no counter, or it rises with an interval of a day or more, as growing totals do | `columns` or `metrics` |
| A `counter32` can hide a wrap, or a `gauge` has the values of one | `max_rate` or `columns` |

The first three are checked in the sample unless `id_columns` is set, and the first, and the second for text, also in the recent rows, which a stream stores across its runs. The others about series are
checked before each use of a series. The last three stop a command only if they hold for
at least half of a metric's series, and no 64-bit counter replaces them. Otherwise that series is named, and is not used while it contradicts its role. A stream with other metrics also waits
for 288 observations. A contradiction needs several observations, and more in a long series, so a stream also checks the rows that it has read ahead. If they arrive one by one, the first are used in the stored role. A stopped stream continues once you state the key. If that changes the ids, it reads its source again, and repeats no row.
