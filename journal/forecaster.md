# The forecaster and its sized variants

## Accuracy

The target was an MAE over steps 1 to 12 at least 10% below the better naive forecast, on the last 20% of the
Milan and CESNET data. The evaluator first had to reproduce the known naive figures, and does: 0.160 and
0.250 for Milan, 0.774 and 0.779 for CESNET.

Milan's last 20% is the Christmas holiday, with 30% to 61% less traffic. So each window is normalized by its
own history and the model gets no calendar features. That also keeps later data out of the inputs, and lets one
model serve addresses whose volumes differ by six orders of magnitude.

Options were chosen with a plain loop that trains on the first 64% and scores the next 16%
(`benchmarks/forecast_accuracy.py --validation`). Each row changes one thing from the base: 14 patches of 24,
width 48, 3 blocks, 32 windows, learning rate 0.003, 1,000 steps. Each is one seed.

| Change | Milan | CESNET |
|---|---|---|
| Better naive forecast | 0.254 | 0.686 |
| Base | 0.1280 | 0.5013 |
| Subtract the window's mean, not its last value (not kept in the code) | 0.1313 | 0.5014 |
| 28 patches of 12 | 0.1285 | 0.5014 |
| History of 72 | 0.1728 | 0.5252 |
| History of 144 | 0.1320 | 0.5139 |
| History of 504 | 0.1270 | 0.5007 |
| Learning rate 0.001 | 0.1322 | 0.5033 |
| Learning rate 0.01 | 0.1310 | 0.5044 |
| Width 96 | 0.1256 | 0.5001 |
| 64 windows | 0.1254 | 0.4973 |
| 300 steps | 0.1389 | 0.5124 |
| 2,000 steps | 0.1264 | 0.4957 |

Only a history shorter than a day matters much. Finer patches, which we expected to help the first steps of the
horizon, cost about 50% more time and gained nothing. Width and batch size gain 2% at most, which does not pay for a slower
demo. We kept the base with 2,000 steps, and scored the last 20% only afterwards, on a cluster: 0.106 to 0.109
for Milan and 0.570 to 0.572 for CESNET, over three seeds. Validation was optimistic for Milan, with 50% below
naive against 32%, because the last value is a much better forecast on the quiet holiday.

A snapshot does not contain the job. `evaluate` derives the dimensions from the tensors' shapes, and the one
option that shapes do not show, `log_scale`, is a buffer of the model, so it cannot be passed wrongly.

## Sizing

The activation size fixes rows × patches × width. The feed-forward width then fills the state, separately for
the first and last stage. Attention is 32 wide, so that its cost does not constrain the search. The block has
one normalization and no projection biases, which leaves few operators per microbatch. A key bias would also be
a parameter that never trains.

At 1.5 GB and 16 MB a dense block needs about 930 GFLOP a step, or 10 s on one core. A budget of 23 GFLOP lets
each of the 125 million parameters see 31 tokens, whatever the width. The routing decides the memory traffic:

- Routing each token makes each microbatch read all 500 MB of weights, for 4 tokens per expert. With 8
  microbatches that is 8 GB of reads a step. We rejected it on this arithmetic and did not build it.
- Routing each row reads every weight once per pass. The batch carries a round-robin expert index, so every
  expert trains in every step. A learned router cannot promise that.

| Budget for the experts' products, as a share of 2 s | CPU time per step |
|---|---|
| 13% (chosen) | 618, 637, 735 ms |
| 15% | 966 ms |
| 16% | 793 ms |

The host was overloaded during all of these runs, which explains their order. A holder must compute for at least
500 ms. The update and the digest take about 260 ms of the step.

The dense 15 MB stage took 22 to 32 ms with 16 microbatches, and 16 ms with 8. In 190 steps on Milan, the
24-stage model's loss fell to 0.35, against 0.44 for the last value on the same batches.

## Scoring and sized jobs

| Column | Content |
|---|---|
| `model` | The MAE of the forecast's `value` |
| `last value`, `day before`, `week before` | That of the naive forecasts. A day or a week is scored if the data has it, and if it is no shorter than the horizon. The reported improvement is over the better of the first two |
| `linear` | That of one ridge regression for all series, fitted on 8,192 windows before the split. It sees the model's history, up to 2,048 values, and no covariates |
| `pinball` | With `quantiles`: the mean pinball loss over them, in the same unit |
| `coverage` | With two or more: the share of the values from the lowest to the highest. The share up to each one follows the table |

A sized job uses dense blocks and 8 microbatches, or 16 above 32 stages. If a dense block's products would take
more than a quarter of the step period on one core, it uses expert blocks, and trains every expert in every step.
A stage of 1.5 GB at a period of 2 s thus has 264 experts. The [journal](measurements-components.md#sized-jobs) lists other sizes.
