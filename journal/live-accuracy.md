# Live accuracy

**Problem.** A job that trains on a stream has no held-out data: the feed trains on each row within seconds. A validation of the newest rows would score
a step that has seen them, and a fixed file says nothing about today's traffic.

| Option | Outcome |
|---|---|
| Validate the rows after the feed's cursor | Not built. A feed that keeps up leaves none |
| Delay the feed until a validation has had the rows | Not built. Training would depend on a monitor |
| Keep an old step's weights loaded until new rows arrive | Not built. It would work for any model, but takes each holder's only session, and its memory, all the time |
| Forecast, and score the values that arrive later | Chosen. It measures what `forecast --follow` serves, with the same code. It is only for models with windows |

A value can arrive between reading the histories and pinning the step, and be trained on. So the source is read to its end once more after the forecast,
and only later values are scored. Comparing a value's time with the clock would be simpler, but would score nothing in a replayed archive or with an index for time.
At first a failed scan counted too, so an outage of this reader alone let one forecast through. Now a forecast without a complete scan after it is discarded.
Waiting for such a scan instead would also stop the scoring of the pending forecasts while one file is unreadable.

| Which forecasts are kept | Outcome, by calculation for 50,000 series, a horizon of 96, and a forecast every five minutes |
|---|---|
| All | 288 for each series, or 5.5 GB |
| Only the last | Every target is one slot ahead, where the last value is the baseline to beat, and the far horizon is never scored |
| One, until its horizon ends | The error would rise and fall with the distance, once a day |
| Eight, an eighth of the horizon apart | Chosen: 150 MB, and 310 MB for the naive forecasts. The fleet computes one refresh every three hours |

The unit is that of the training loss, so that the curve shares its chart. `evaluate` divides by the deviation of the training part, which a stream lacks.
**Not measured:** a result's time with 50,000 series. It builds every series twice.

## What is scored

A series gets a forecast each time it has advanced by an eighth of the horizon, and a value is scored against all that cover it. The result has their newest step.

| Metric | Meaning, in the unit of the loss |
|---|---|
| `mae`, which is also the result's `loss` | Of the model's forecasts |
| `seasonal_mae` | Of the last day before the forecast, repeated. Daily values repeat the last week. A series that is shorter than that, or has no dates, repeats its last value |
| `relative_mae` | `mae` / `seasonal_mae`. Below 1, the model is better |
| `last_value_mae`, `pinball`, `coverage` | As without `--follow`, but with widened quantiles |

Pending forecasts are in memory, so after a restart the first horizon has only near targets. A value counts as new if this command could not read it when the forecast
ended. So give it the feed's URL, with the same `delay`. While it cannot read the source, or one of its files, it discards its new forecasts and says so.
