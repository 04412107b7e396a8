# Outliers in the operands of int8 products

## The problem

With int8 products, the gradient of a pretrained GPT-2's blocks had a cosine of 0.3 to 0.4 with float32's. Rounding one operand of DistilGPT2's output layer at a time, on 256 tokens, showed why:

| Rounded operand | Cosine |
|---|---|
| Weight, in the forward or the backward pass | 0.999 or more |
| Input | 0.976 |
| Output gradient | 0.46 |

A cross-entropy's gradient has one large value and many small ones of the other sign, and sums to zero. The small ones beside the large one round to zero, so whatever the weight's rows share
no longer cancels. The input has outliers too: its largest feature is 327 times the median one, and rounding moves a logit by 0.8.

## The rule

If the integers of one of a token's groups have a mean magnitude below 4, the token's rounding errors are quantized and multiplied as well. The test reads only that token's integers, so it is
equal in all kernel forms and independent of the other rows. It applies from `compute_version` 3, and to int8 predictions, in every model but the built-in forecaster.

| 512 tokens of the manual | Loss: float32, before, after | Cosine of the blocks' gradient: before, after | Of the whole gradient |
|---|---|---|---|
| DistilGPT2 | 3.715, 3.848, 3.706 | 0.33, 0.987 | 0.55, 0.987 |
| GPT-2 | 3.659, 4.257, 3.676 | 0.38, 0.966 | 0.40, 0.980 |
| SmolLM2-135M-Instruct, on which nothing was tuned | 3.940, 3.986, 3.966 | 0.85, 0.988 | 0.87, 0.989 |

The worst single parameter is a normalization's weight: 0.91, 0.67 and 0.94. No training run has compared the rule with float32.

## Options

- **A threshold of 2** repaired the output layer, but left GPT-2 at 0.83, because its blocks have outliers too. In a simulation on 256 tokens, thresholds of 2, 4 and 8 gave 0.93, 0.99 and 0.98.
  At 4, between none and three quarters of a block layer's tokens get a second product, and at 8 up to all.
- **Output layers in float32** needs a guess about which layer that is, is slower, and left 0.93 in that simulation.

## The cost

On four cores of a busy host, as medians of alternating runs. Both passes of a 50,257 x 768 layer on 256 tokens, all with outliers, took 119 ms, against 58 with one product and 151 in float32.
In `benchmarks.holder`, whose weights are random, a step of 1,024 tokens took 920 ms against 874 for GPT-2's block, and 494 against 539 for six layers of SmolLM2. Both differences are within the noise.
The forecaster's digest is unchanged. The steps of pretrained blocks were not timed.
