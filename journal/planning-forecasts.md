# Quantiles and covariates

## Problem

Planners size links for a 90th percentile, and know of weekends, holidays and events. The forecaster gave one median from the history alone.
A day ahead on Milan, its MAE of 0.240 was only 5% below the value of the day before.

## Decisions

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Where the options go | Editing `TrafficForecaster`, and mapping the new code digest to the released one | Released jobs fingerprint that source, and the digest would no longer prove equal code | `load_model` selects a subclass if the options have a new key |
| How a snapshot knows them | Requiring `--job` | A forgotten or edited file would silently shift the calendar | A buffer of 4,096 bytes with their JSON. Its size is constant, so an update can replace it |
| Crossing | Cumulative softplus | It adds a transcendental function to the bits of a step, and does nothing for a user's model. Not built | A sort in the head, and one after any model |
| The horizon's covariates | Passing them to the head | Every boundary would carry them | Tokens for the horizon, only in jobs that have covariates |
| Known columns | A second store | Rows that repeat, arrive late or are lost already work for series | Series with the role `known`, joined by id and time |
| A missing known value | 0 with a mask | A model that never saw the mask would forecast as if no event were planned | No loss in training, and no forecast |
| Shards of a `WindowModel` | A default `compute_loss_weight` | It changes the bits of released jobs without shards, and is wrong for a user's root of a mean | The default loss counts as a mean over rows |

## Choosing the options

Milan, 144 slots ahead, 2,000 steps, seed 0, trained on the first 64% and scored on the next 16%, without a backtest. The day before has 0.276.

| History | Options | MAE | Coverage of 80% | Linear baseline |
|---|---|---|---|---|
| 336 | None | 0.208 | | 0.313 |
| 336 | Quantiles | 0.211 | 77% | |
| 336 | And time of day, day of week | 0.152 | 74% | |
| 336 | And holidays (chosen) | 0.148 | 74% | |
| 1,008 | None | 0.195 | | 0.202 |
| 1,008 | Quantiles | 0.193 | 64% | |
| 1,008 | And time of day, day of week | 0.178 | 64% | |
| 1,008 | And holidays | 0.207 | 57% | |

I expected a week of history to help. With three series it lets the model memorize them, and the calendar gives the weekly cycle with fewer weights.

## The interval covered 38%

On the last 20%, the chosen job had an MAE of 0.223 and a coverage of 38%. That part is Christmas: the traffic halves, so the same error is twice as large in a
window's own scale, and the training part has only three holidays. No choice on the validation part would have shown it. I then compared corrections on stored
forecasts from every sixth origin. I had seen the last 20% by then, so its figures are not out of sample. Each cell has the coverage and the pinball loss.

| Correction, from the series' last horizon | Validation part | Last 20% |
|---|---|---|
| None | 74%, 0.0481 | 38%, 0.0858 |
| None, and no calendar | 77%, 0.0692 | 52%, 0.0844 |
| None, 500 steps | 74%, 0.0548 | 47%, 0.0845 |
| Multiply the width | 78%, 0.0495 | 71%, 9,620: some widths are 0 at the lower bound |
| Add one margin to both ends (chosen) | 81%, 0.0483 | 75%, 0.0784 |
| The same from two horizons | 81%, 0.0480 | 74%, 0.0769 |
| A margin for each end | 81%, 0.0484 | 69%, 0.0786 |
| The larger of those two for both ends | 85%, 0.0492 | 82%, 0.0798 |

The last row is nearest to 80% at Christmas, but only that part favors it, and it is too wide in ordinary weeks. The chosen one is conformalized quantile
regression. It is on by default, since 38% is a wrong answer, and it doubles the forward passes of a forecast with quantiles. It needs no state, so the fleet,
a snapshot and `evaluate` compute the same. A margin pooled over a sample of series would cost less, but a forecast would then depend on the other series of the source.

What stands in the way of 80%: yesterday's misses do not announce the first day of a change. 17% of the values are below `q0.1`, and 8% above `q0.9`.

## Revised known values

Known columns were first stored as sets of (time, value), like measurements, and several values of one time were averaged. An independent test showed that
a running `forecast --follow` then forecast half of a cancelled event, and that a plan which returned to an earlier value was not noticed at all.

| Option | Result |
|---|---|
| The mean, with a notice | A wrong forecast |
| Refusing a second value | Not built. A weather forecast is revised every hour |
| Keeping all values, and marking the last | Not built. With 48 revisions of each hour, the 16,384 retained values would cover 341 hours |
| One value for each time, which a later row replaces | Chosen. A revision does not count toward a batch, so reading a file again still adds no batch |

The rows alone do not say which is newer, so the order of reading decides. A file that gets its earlier contents again is therefore read again.

The same test found that a plan of more than 16,384 slots, such as a year of 15-minute slots, evicted its own past in a stream, which left the targets without a loss.
Future values now do not count toward the retention. And after an update to another known column, a running feed submitted batches with a loss of 0. It now stops.

## Final scores on Milan

Milan, 24 hours ahead, after 2,000 steps on a cluster. The scored 20% is the Christmas season, whose traffic is 30% to 61%
lower. The job of [the manual](../docs/planning.md) is used without `known_columns`, and with the six holidays from 2013-11-01 to 2014-01-01: 1 November, 7, 8, 25 and 26 December,
and 1 January. The options were chosen on a validation part. The backtest was added after a first score on this part, so its coverage is not out of sample.

| | MAE | Pinball loss | Coverage of the 80% interval |
|---|---|---|---|
| Quantiles and calendar, seeds 0, 1, 2 | 0.223, 0.226, 0.225 | 0.077, 0.079, 0.078 | 74.8%, 75.7%, 75.6% |
| The same with `backtest_count = 0` | The same | 0.088, 0.089, 0.089 | 38%, 39%, 39% |
| Neither, seed 0 | 0.240 | | |
| Day before, linear, week before | 0.252, 0.263, 0.522 | | |
