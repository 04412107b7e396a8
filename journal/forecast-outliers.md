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

The chosen rule replaces recent values beyond 3, and earlier ones beyond 20 unless they recur, since a nightly backup is a peak to forecast. The usual range omits 1/40 of the values at each end.
More values than that raise the deviation enough to be within the clipping limit. Clipping at a fence was not built: the forecast would stay at the fence.

What remains: four or more huge outliers in separate runs of one history count as a pattern, and coarsen its forecast. A plain `validate` and `Client.predict` run the model on the batch as it is.

## Quantiles

