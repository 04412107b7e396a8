# Outliers in a forecast's history

## Problem

A window is normalized by its last value and its mean absolute deviation, and clipped at 20. A last value of 100 times the traffic is 110 deviations from the rest,
so the model saw a constant and forecast the outlier. An outlier of 10^6 anywhere in the history sets the deviation instead, and the usual values become equal.

## Options

The first proposal was a new normalization, which would need a version in jobs and snapshots, and an update of each running job. Replacing the outliers gives just another
history, which any weights can read. So I measured whether training needs the change at all. Each cell has the MAE of `evaluate` after 1,000 steps of a plain loop, seed 0, from
every second origin: first with weights that trained on unchanged windows, then with weights that trained on replaced ones. Distances are from the usual range, in multiples of it.

| Replaced by the previous value | CESNET `n_bytes` | With `log_scale` | NAB | Milan |
|---|---|---|---|---|
| Nothing | 0.2434 | 0.5768 | 0.2594 | 0.1069 |
| Up to 3 values, beyond 2 | 0.2393, 0.2392 | 0.5769, 0.5768 | 0.2484, 0.2492 | The same |
| Up to 3 values, beyond 5 | 0.2413, 0.2409 | 0.5768, 0.5768 | 0.2484, 0.2500 | The same |
| That, and recent values beyond 3 | 0.2367 | 0.5768 | 0.2484 | The same |
| Up to 3 values beyond 20, and recent ones beyond 5 | 0.2368, 0.2373 | 0.5768, 0.5768 | 0.2485, 0.2487 | The same |

I expected retraining to matter, and it gains nothing: such windows are rare, and clipping already limits their loss. So batches are unchanged, every job keeps its bits, and released weights get the fix.
The options were compared on the scored part, so these figures are not out of sample.

The chosen rule replaces recent values beyond 2, and earlier ones beyond 20 unless they recur at equal distances, since a nightly backup is a peak to forecast. The usual range omits 1/40 of the values at each end.
More values than that raise the deviation enough to be within the clipping limit. Clipping at a fence was not built: the forecast would stay at the fence.

A trial of 21 faults on synthetic traffic, with weights from Milan, showed three gaps in the first version. With `log_scale`, a last value of 30 times the traffic was within the range, and gave
forecasts of 12 to 19 times: recent values are now also judged in the data's unit. An outage of 24 slots gave a median of up to 275 times, and five scattered outliers counted as a pattern.

What remains: a spike within twice the range is left to the model. A plain `validate` and `Client.predict` run the model on the batch as it is.

## Seasons and surges

An independent test showed that one history is too little evidence. With 5-minute slots it has one night, so a cell's nightly idle period was removed as an outage. In the other direction, nine outliers became the usual range, and two outages counted as a pattern.

The mask is therefore computed where the series is known. A deviation stays if it also occurs on most other days or weeks of the last two contexts, which a server retains. Other runs are gaps: up to four outages, and surges in up to a tenth of the slots.
Each cell has the mean relative error of 10 forecasts of a Milan square, with weights from 700 steps.

| Fault in the history | Before | After |
|---|---|---|
| None | 0.13 | 0.13 |
| 10 scattered values, 10^6 times | 120,000 | 0.13 |
| 12 consecutive values, 10^6 times | 640 | 0.13 |
| Two pairs, 10^6 times | 2,000 | 0.13 |
| 24 values, 100 times | 1.0 | 0.21 |
| 12 values and the last one, 100 times | 75 | 4.9 |
| With `log_scale` (CESNET's weights): none | 0.26 | 0.26 |
| Two outages | 0.68 | 0.28 |
| An outage, and a last value of 0 | 0.78 | 0.27 |

The MAE on real data went from 0.2382 to 0.2345 (CESNET), 0.5814 to 0.5806 (with `log_scale`) and 0.2516 to 0.2512 (NAB). Milan is unchanged.

My first rule accepted one similar value within two slots on any other day. With 3% random outliers, it left one in up to 56% of the histories by chance, even after requiring most days. One slot, and half of the runs, leave one in under 1% (70% before any of this).
With 1% of outliers and 5-minute slots, 3.7% of the histories keep one (2.7% before), since there are only one or two days to compare with. A surge that is within 20 times the range of the other values stays, and hides a last outlier of its size.

## Quantiles

The same weights, with quantiles 0.1, 0.5 and 0.9 after 1,000 steps, scored by release `39ddf362` and with the final rules. Each cell has the MAE, the pinball loss and the coverage.

| Data | Before | After |
|---|---|---|
| CESNET `n_bytes` | 0.2436, 0.0882, 82.6% | 0.2348, 0.0846, 82.7% |
| With `log_scale` | 0.5823, 0.1937, 82.7% | 0.5817, 0.1934, 82.6% |
| NAB | 0.2652, 0.0897, 80.2% | 0.2585, 0.0867, 80.2% |
| Milan | 0.1073, 0.0355, 78.6% | The same |
| With `log_scale` | 0.2057, 0.0680, 76.9% | The same |
| A day ahead, with a calendar | 0.2337, 0.0803, 74.5% | The same |
