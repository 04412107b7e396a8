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
