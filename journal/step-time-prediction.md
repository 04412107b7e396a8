# Predicting the step time

## Problem

`livestage check` left out latency, and knew neither shards nor precisions. To recommend settings, it should be within 25%.

## The model

`cli/fleet_estimate.py`: one microbatch crosses every stage and link in both directions, the others follow at the slowest
stage's or link's rate, and then come the exchange and the update of the stage with the least slack. Other batch sizes and
precisions are interpolated from up to five microbatch sizes, measured on every stage.

## Stragglers

The reference job on shared 4-core VMs (1 Gbps, 10 ms). In one traced step, the slowest holder's passes took 1.5 to 2.4 times the median's.
The model, given the traces' median costs, in seconds:

| Stages, shards, precision, tokens | Measured | No allowance | Compute x 1.4 | +15% for each doubling of the holders |
|---|---|---|---|---|
| 24, 1, float32, 256 | 2.76 | 1.85 | 2.44 | 2.85 |
| 24, 1, int8, 1,024 | 2.64 | 1.55 | 1.99 | 2.31 |
| 24, 1, int8, 1,536 | 2.91 | 2.00 | 2.59 | 3.01 |
| 6, 4, int8, 4,096 | 1.84 | 1.41 | 1.75 | 2.00 |
| 4, 4, int8, 4,096 | 1.83 | 1.21 | 1.48 | 1.62 |

The last column is fitted to these five runs. A constant 1.7 would fit them too, but three stages on one host needed no allowance: -4% and -13%
in float32, +12% and -12% in int8 (`benchmarks/step_prediction.py`, 100 Mbps). A fleet of equal, dedicated servers will be faster than predicted.

## A run that was not fitted

Two stages, 4 shards, int8, 2 bits and 3,072 tokens took 1.20, 1.31 and 1.35 s on three groups of VMs. `check` on three other, idle
VMs said 1.27, 1.53 and 1.92 s. Its update of stage 0 took 0.28 to 0.62 s, against 0.08 to 0.15 s in stage 1, because all three
timed updates wrote to new pages. `check` now runs two more steps, which took that update from 0.85 to 0.19 s on the loaded host. With stage 1's update
time in place of stage 0's, the three profiles give 1.01, 1.13 and 1.29 s: -23%, -14% and -2% against the median. The fixed `check` has not run on those VMs.

## After the fused passes

Two stages, one run each. `check` ran on an idle machine of the same size, with a model that predated the runs.

| Cores, shards, tokens, Gbps | Measured, s | Error with the exchange hidden behind the weight gradients | With the two added (chosen) |
|---|---|---|---|
| 4, 1, 3,072, 1 and 10 | 1.47, 1.50 | -4%, -6% | The same |
| 4, 4, 12,288, 10 | 1.85 | -11% | -11% |
| 4, 4, 12,288, 1 | 2.55 | -35% | -22% |
| 4, 4, 3,072, 1; paced at 1.25 s, with fleet changes | 1.20 | -25% | -15% |
| 1, one to eight shards, 2,048 each, 1 | 1.89, 3.18, 2.88, 3.31 | -39%, -41%, -51%, -53% | -39%, -38%, -47%, -49% |
| 1, 2, 4,096, 10; with 32, 8 and 4 bits | 4.33, 2.41, 2.67 | -53%, -18%, -47% | The same |

The old model gave 1 and 10 Gbps the same step, and the same machines differed by 0.3 to 0.7 s, which is at least the wire time.
The last column is therefore fitted. Predictions from like machines differ by a third, which no model removes. On a host at a load
average of 100, `check` predicted 3.4 and 7.8 s for one job.

## What the first comparison found

Sharded steps at 100 Mbps took twice the prediction (2.79 against 1.33 s). I suspected the model, but holders sent 14 to 26 MB where 13.4
were due. A part that took over two ticks made its receiver ask all sources again, and they resent what was still queued. With that
fixed, the step took 1.56 s.

On a host with more runnable processes than cores, the prediction is 45 to 66% too low: it assumes that each worker has its cores.
