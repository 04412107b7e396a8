# Layer speed under the numerics profile

The profile turns oneDNN off, and users reported LSTM passes of 91 ms against 37 in stock PyTorch. `python -m benchmarks.layers`
times ten families on one core. The host was loaded, so compare each figure with the stock one of the same run.

| Step, ms | Before | Stock | After | Stock |
|---|---|---|---|---|
| Depthwise Conv2d | 52 | 6.7 | 12 | 4.0 |
| Dilated Conv1d | 36 | 12 | 16 | 12 |
| Conv2d | 82 | 40 | 37 | 28 |
| Conv1d | 27 | 24 | 23 | 18 |
| LSTM | 155 | 58 | 46 | 41 |
| GRU | 164 | 85 | 44 | 86 |

I expected the fixed-order matrix product to be the cost. `perf` gave its tiles only 15% of a dilated convolution and 17% of an LSTM.
The rest was dispatch and copies: several operators for each group of a convolution, a `select` and a `fill_` for each row and
channel of a dilated one, and about 30 operators for each time step of an LSTM, which each microbatch repeats.

**Convolutions keep their bits.** The native kernels use PyTorch's summation order, so they replace its kernels in every job.
2,354 random cases gave equal bits and strides for outputs, gradients and second-order gradients. The bias gradient has three orders:
plain, by group, and by row with dilation. A depthwise chain belongs to one channel, so that kernel is vectorized over channels.
A plain Conv1d gained nothing measurable.

**Recurrent layers cannot keep them.** With `create_graph=True`, autograd adds two gradients at every intermediate tensor, which a
fused loop cannot reproduce, and the forward pass does not know whether that will happen. So `fused_recurrence` is in the manifest:
on in new jobs, and absent in released ones.

**What remains.** A step of these networks costs 4 to 8 ms more than its passes: AdamW, the copies of a 0.8 MB batch, the joined
outputs, the guards and four microbatches' dispatch. That leaves the two smallest networks at 2.4 and 3 times stock.
The depthwise kernel also converts its operands to channels-last and back, and PyTorch's elementwise kernels use AVX2 where stock uses AVX-512.

## Against stock PyTorch

`python -m benchmarks.layers --rounds 5` times small networks on 32 rows of 96 x 64 values, on one core of a busy AMD EPYC host.
A step includes AdamW. livestage's has one stage and four microbatches, and excludes the network and the commit.

| Milliseconds | Passes, stock PyTorch | Passes, profile | Step, stock PyTorch | Step, livestage |
|---|---|---|---|---|
| Linear and GELU | 7.1 | 5.7 | 7.7 | 10.9 |
| Layer normalization and SiLU | 2.4 | 3.9 | 3.2 | 7.8 |
| Transformer layer | 28 | 17 | 29 | 24 |
| LSTM | 46 | 38 | 41 | 46 |
| GRU | 94 | 35 | 86 | 44 |
| Conv1d | 16 | 17 | 18 | 23 |
| Dilated Conv1d | 10 | 11 | 12 | 16 |
| Conv2d | 26 | 30 | 28 | 37 |
| Depthwise Conv2d | 3.0 | 6.5 | 4.0 | 12 |

float32 convolutions in one or two dimensions run natively. They have the bits of PyTorch's own kernels, except that a bias's
gradient can round differently. With `fused_recurrence`,
the time loops of `nn.LSTM` and `nn.GRU` are native too. Transposed and channels-last convolutions, packed sequences, `proj_size` and
cells such as `nn.LSTMCell` use PyTorch's slower kernels.
