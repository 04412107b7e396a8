# Measurements: step times and fleet changes against other systems

These are the complete tables, with the runs of older commits. [The manual](../docs/performance.md) has the figures that users need.

Run the commands from the repository root. Those for one host need `etcd`, iproute2 and `unshare -Urn`.

## The reference job

Run this on every machine, each with its own index. A setting is a precision, a schedule, and the tokens of a step and of a
microbatch. With more hosts than `--stages`, the pipelines all-reduce their gradients in bfloat16. With `--lighthouse URL`,
they do so through torchft 0.2.0, from `benchmarks/peers/requirements.txt`.

```sh
python -m benchmarks.peers.reference bfloat16/zero-bubble/2048/64 bfloat16/gpipe/2048/64 --index "$INDEX" --hosts $HOSTS
```

The peer is stock PyTorch 2.13's `torch.distributed.pipelining` over gloo, with bfloat16 modules and boundary tensors, and
float32 weights in the optimizer. It has no gradient clipping, checkpoints or TLS, and its batches are synthetic. Both systems ran
[the reference job's](measurements-fleet.md#the-reference-job) blocks on the same four-core machines, at 1 Gbps with 10 ms round trips.
livestage computes everything twice. Its int8 runs have 16-bit boundary tensors, or 8-bit ones on two stages, and its four shards 2-bit gradients.

| Stages | System | Machines | Tokens a step | Step, s | Tokens/s | Over the peer | Target |
|---|---|---|---|---|---|---|---|
| 24 | Peer, zero-bubble, 64 tokens a microbatch | 24 | 2,048 | 5.93 | 345 | | |
| 24 | livestage, float32 | 48 | 1,536 | 5.90 | 260 | 0.75 | 3, missed |
| 24 | livestage, int8 | 48 | 2,048 | 3.27 | 626 | 1.8 | 6, missed |
| 4 | Peer, eight pipelines, zero-bubble, 128 tokens a microbatch | 32 | 8,192 | 7.41 | 1,105 | | |
| 4 | livestage, int8, four shards | 32 | 8,192 | 2.38 | 3,442 | 3.1 | 2, met |
| 2 | Peer, eight pipelines, zero-bubble, 128 tokens a microbatch | 16 | 12,288 | 9.55 | 1,287 | | |
| 2 | The same through torchft | 16 | 12,288 | 9.64 | 1,275 | | |
| 2 | livestage, int8, four shards | 16 | 12,288 | 2.53 | 4,850 | 3.8 | 2, met |

Each row is one run: the median step of a saturated livestage job at `682c56b`, or the mean of two peer steps in the fastest of
three settings with that many tokens. The two-stage rows are means, at `d1972e7`, and the peer ran only that setting.
The machines' speeds differ by up to a factor of two. [The journal](peers.md) has
all settings.

## Step time

The hosts are AMD EPYC virtual machines with one disk for all nodes: Zen 5 with AVX-512, and Zen 3 with AVX2. They
have 32 virtual CPUs, or 8 for the one-core cases on Zen 5. Step times are from commit `39cf15a`, and so exclude two costs.
The executor process adds 7 to 9 ms to a step of eight microbatches (`benchmarks/executor_process.py`), and the checks of
model code add about 0.08 ms to each pass.

```sh
python -m benchmarks.peers.steps compare dense-1024x1024-1core   # or no name, for all cases
python -m benchmarks.peers.steps tune dense-1024x1024-1core      # the peer's schedules and microbatch counts
```

livestage runs as a cluster with two holders a stage, mutual TLS, step records, checkpoints and three
coordinators on etcd. So it uses twice the peer's nodes. The peer is stock PyTorch 2.13's
`torch.distributed.pipelining` over gloo, with fused AdamW and its fastest schedule, a zero-bubble one in every case.
Both train the same three stages on the same batches, with each node pinned to its cores, and the command fails
if their third losses differ by over 1%. `benchmarks/peers/cases.toml` has the settings. The peer's were tuned on
Zen 5, except for 3232 x 1024 on four cores. `gated` is a SwiGLU block, and `encoder` is `nn.TransformerEncoderLayer`.

Seconds per step in three alternating runs, and the ratio of the medians. The target is 2. One-core runs on Zen 5
last 30 s and include checkpoints. The others last 6 to 10 s, and may have none.

| Host | Model, width x tokens | Cores a node | livestage | Peer | Speedup |
|---|---|---|---|---|---|
| Zen 5 | dense 1024 x 64 | 1 | 0.160, 0.161, 0.154 | 0.327, 0.284, 0.328 | 2.04 |
| Zen 5 | dense 1024 x 256 | 1 | 0.354, 0.357, 0.351 | 0.835, 0.804, 0.818 | 2.31 |
| Zen 5 | dense 1024 x 1024 | 1 | 1.15, 1.06, 1.14 | 1.89, 1.73, 2.44 | 1.66 |
| Zen 5 | dense 2048 x 256 | 1 | 1.28, 1.38, 1.33 | 3.53, 3.52, 3.20 | 2.65 |
| Zen 5 | dense 3232 x 64 | 1 | 1.24, 1.12, 1.08 | 2.60, 2.44, 2.40 | 2.18 |
| Zen 5 | dense 3232 x 1024 | 1 | 10.5, 10.7, 13.0 | 21.8, 26.9, 22.8 | 2.14 |
| Zen 5 | gated 1216 x 480 | 1 | 1.37, 1.50, 1.47 | 2.79, 2.85, 2.11 | 1.90 |
| Zen 5 | encoder 1472 x 288 | 1 | 0.628, 0.640, 0.652 | 1.46, 1.43, 1.53 | 2.28 |
| Zen 5 | dense 1024 x 64 | 4 | 0.093, 0.115, 0.100 | 0.144, 0.175, 0.159 | 1.59 |
| Zen 5 | dense 1024 x 1024 | 4 | 0.738, 0.656, 0.442 | 0.987, 0.985, 0.923 | 1.50 |
| Zen 5 | dense 3232 x 64 | 4 | 0.487, 0.496, 0.502 | 1.10, 1.13, 1.08 | 2.22 |
| Zen 5 | dense 3232 x 1024 | 4 | 2.88, 2.58, 2.35 | 6.34, 5.78, 6.13 | 2.38 |
| Zen 5 | gated 1216 x 480 | 4 | 0.531, 0.507, 0.511 | 0.916, 0.879, 0.841 | 1.72 |
| Zen 5 | encoder 1472 x 288 | 4 | 0.330, 0.349, 0.343 | 0.615, 0.673, 0.644 | 1.88 |
| Zen 3 | dense 1024 x 256 | 1 | 0.540, 0.580, 0.518 | 0.473, 0.507, 0.482 | 0.89 |
| Zen 3 | The same, `--precision int8` | 1 | 0.374, 0.332, 0.321 | 0.571, 0.583, 0.446 | 1.72 |
| Zen 3 | dense 1024 x 64 | 4 | 0.131, 0.138, 0.129 | 0.108, 0.114, 0.112 | 0.85 |
| Zen 3 | gated 1216 x 480 | 4 | 1.00, 1.08, 1.03 | 0.979, 0.952, 0.785 | 0.93 |

This peer uses float32 in MKL, which is slow on Zen 5: with oneDNN, its step on the reference job's blocks took half as long.
Ratios vary between machines. With the same kernels, other Zen 5 machines gave 1.48, 1.76, 2.05, 2.56, 2.16, 1.95,
2.24 and 2.40 for the first eight rows.

The one-core rows for Zen 3 are runs of 20 s on a busy host, shortly before `6814362`, and include the executor process and the checks.
On Zen 3, PyTorch's large matrix products already run at 92% of the FMA peak, so livestage is slower in float32. It also
hashes the new state, writes checkpoints, and waits for the global gradient norm and the slower of two replicas. With
few tokens the update is bound by memory bandwidth, which all six holders share on one host.

### Link-bound steps

`python -m benchmarks.peers.steps compare link-bound` runs 24 stages of width 320, with 16 microbatches of 16
tokens, on 10 Mbit/s links. Nodes are not pinned to separate cores.

| Host | livestage | Peer | Speedup | Over the wire bound of 1.184 s |
|---|---|---|---|---|
| Zen 5 | 1.470, 1.440, 1.486 | 1.911, 1.854, 1.972 | 1.30 | 1.24 |

The target is 1.15 times the bound. The wire bound includes TLS, TCP, IP and Ethernet headers, and no compute.
A trace on Zen 3 had 0.14 s of compute on the critical path, which is half of the difference.

## One stage with int8 products

```sh
python -m benchmarks.stage_step --model gated --width 1856 --tokens 768 --microbatches 12 --cores 4 --precision int8
python -m benchmarks.peers.stock_stage --model gated --width 1856 --tokens 768 --microbatches 12 --cores 4 --bfloat16
python -m benchmarks.int8_matmul --cores 4   # the products alone
```

Seconds for a middle stage's passes and update, without a network, in three alternating runs on a Zen 5 host whose CPUs
were oversubscribed about twofold. livestage's times include hashing the new state. Only the dense shape was used for tuning.
`--form avx2` selects the AVX2 kernels on the same CPU. Speedups are ratios of the medians.

| | dense 2624 x 2048 | gated 1856 x 768 | encoder 1344 x 576 |
|---|---|---|---|
| Microbatches; cores | 32; 4 | 12; 4 | 6; 1 |
| [int8](../docs/numerics.md#int8-products) | 1.56, 3.14, 1.50 | 0.41, 0.66, 0.81 | 0.39, 0.48, 0.28 |
| float32 | 4.30, 6.83, 4.06 | 0.91, 1.39, 1.49 | 1.17, 0.67, 1.03 |
| Stock PyTorch, bfloat16 autocast | 13.2, 11.8, 10.6 | 1.38, 1.49, 1.82 | 0.86, 1.00, 0.97 |
| The same, as one microbatch | 2.89, 2.76, 2.63 | 0.66, 0.49, 0.64 | 0.75, 0.66, 0.64 |
| int8, AVX2 | | 1.39, 2.02, 0.85 | 1.26, 1.09, 1.19 |
| float32, AVX2 | | 2.20, 3.16, 1.54 | 1.51, 2.92, 1.46 |
| Speedup over float32. The target is 2 | 2.8 | 2.1 | 2.6 |
| Over bfloat16; as one microbatch | 7.6; 1.8 | 2.3; 1.0 | 2.5; 1.7 |
| Over float32, with AVX2 alone | | 1.6 | 1.3 |

On one Zen 3 core, which has only AVX2, dense 1024 x 256 in four microbatches takes 0.20 to 0.23 s with int8 and 0.29 to 0.36 s
with float32. Stock PyTorch in float32 takes 0.32 to 0.36 s, or 0.25 to 0.28 s as one microbatch. These are six runs each,
side by side on a host with a third of its CPUs busy.

## Fleet changes

```sh
python -m benchmarks.peers.fleet_changes --parallel 4
```

It installs torchft 0.2.0 into `~/.cache/livestage-peers`. Every system trains three stages of 15 MB, one per
host, on 10 Mbit/s links, with a spare waiting. One server leaves or fails, and the trial lasts until the spare
trains. The table has the longest gap between two steps, in seconds, as the range of three trials on a loaded
Zen 5 host, before commit `3432563`. A gap includes the step itself.

| System | Usual gap | Planned change | SIGKILL | SIGSTOP |
|---|---|---|---|---|
| livestage, 3 holders | 0.21 to 0.34 | 0.48 to 0.64 | 0.51 to 0.63 | 0.45 to 0.87 |
| livestage, 2 holders | 0.21 to 0.34 | 0.41 to 0.51 | 13.8 to 14.0 | 13.8 to 14.1 |
| torchrun elastic, 1 pipeline | 0.31 to 0.34 | 21.7 to 22.5 | 21.6 to 23.4 | 24.1 to 25.3 |
| torchft, 3 pipelines | 6.2 to 6.8 | 20.5 to 20.6 | 20.4 to 20.9; one trial timed out | 20.3 to 20.7 |
| torchft, before the spare joins | | 6.4 to 6.6 | 12.6 to 15.5 | 6.4 to 16.0 |

With two holders, a crash leaves one copy, and commits wait for the second. torchft's pipelines average their
gradients, so in real use each takes different data; livestage's holders repeat the same step.

## Against the `baseline` tag

Three alternating runs on Zen 3, in seconds. The tag already has the native matrix multiply and the deferred weight
gradients.

| Figure | `baseline` | `39cf15a` |
|---|---|---|
| `evening_reclaim`, longest stall | 1.02, 0.84, 1.02 | 0.70, 0.73, 0.72 |
| The same, without the leader's crash | 0.52, 0.66, 1.02 | 0.18, 0.38, 0.46 |
| The same, undisturbed step | 1.05, 1.13, 1.16 | 1.16, 1.15, 1.20 |
| Step of `dense-1024x64-4core` | 0.181, 0.160, 0.165 | 0.131, 0.138, 0.129 |
| Step of `gated-1216x480-4core` | 1.14, 1.13, 1.11 | 1.00, 1.08, 1.03 |

At `6814362`, a step of `dense-1024x256-1core` takes 0.637 to 0.743 s, against 0.608 to 0.691 s with the tag, in four runs each
that shared one host. That is 6% more. One stage alone is no slower, and the cause is not isolated.

The tag lacks `benchmarks/peers`. Copy that directory from `39cf15a` into a built checkout of the tag.
