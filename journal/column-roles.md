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
