# Measurements: kernels, the codec, the transport, clients and restarts

Each table was measured when its component was built, and was not repeated on later code.

## Restart of a whole fleet

`python benchmarks/fleet_restart.py --restarts 5` kills every process while a checkpoint is being
written, evicts the page cache, and times a cold start up to the next commit. The job has one stage of 1.5 GB,
whose two holders share an 8-core AMD EPYC virtual machine with the coordinators. Five restarts took
13.5 to 20.5 s. About two thirds of that is the replay of step records.

The 30 s need a server that has its cores, memory bandwidth and disk nearly to itself. At commits up to `9db1a7b`,
16 restarts on four-core machines took 10.0 to 26.6 s, but one such machine took 31 and 34 s at another time, and a
host with a load average of five times its core count took 56 s.

## Matrix products

Each cell is forward / input gradient / weight gradient of a float32 linear layer, with the weight read from memory.
Rates are GFLOP/s over three alternating runs on an AMD EPYC (Zen 5) virtual machine on a shared host.
The FMA peak, measured between samples, was 175 GFLOP/s (127 to 198). Random layers were not used for tuning.

`python benchmarks/matmul.py --random-layers 3 --seed 5`

| Tokens | Layer | Median | Worst | Stock PyTorch | Percent of peak |
|---|---|---|---|---|---|
| 8 | 320 to 320 | 42 / 41 / 35 | 35 / 36 / 33 | 18 / 21 / 21 | 25 / 24 / 20 |
| 16 | 320 to 1280 | 91 / 77 / 69 | 80 / 73 / 67 | 28 / 34 / 47 | 55 / 46 / 40 |
| 16 | 3232 to 3232 | 111 / 88 / 88 | 93 / 66 / 71 | 41 / 39 / 38 | 62 / 47 / 48 |
| 64 | 1024 to 4096 | 147 / 119 / 138 | 127 / 102 / 118 | 64 / 67 / 61 | 84 / 68 / 75 |
| 64 | 3232 to 3232 | 147 / 129 / 134 | 121 / 103 / 120 | 63 / 67 / 58 | 84 / 69 / 72 |
| 256 | 1024 to 1024 | 137 / 126 / 121 | 105 / 123 / 111 | 73 / 72 / 59 | 75 / 77 / 77 |
| 256 | 3232 to 3232 | 129 / 123 / 146 | 126 / 120 / 130 | 59 / 60 / 64 | 77 / 77 / 83 |
| 1024 | 2048 to 2048 | 122 / 152 / 136 | 121 / 119 / 110 | 61 / 59 / 72 | 76 / 80 / 72 |
| 164 | 1568 to 2928 (random) | 150 / 160 / 165 | 120 / 121 / 119 | 66 / 74 / 71 | 81 / 84 / 85 |
| 775 | 2770 to 2271 (random) | 117 / 161 / 156 | 113 / 98 / 101 | 66 / 65 / 67 | 77 / 84 / 80 |
| 9 | 2007 to 1120 (random) | 59 / 48 / 58 | 46 / 41 / 42 | 26 / 26 / 17 | 36 / 29 / 33 |

Up to 16 tokens the product is memory-bound, at 9 to 14 GB/s of weights. Elsewhere the target is 75% of the peak.
Input gradients at 64 tokens miss it, and so do two weight gradients. On a busier host, with a peak of 122 GFLOP/s,
products of 64 tokens or more reached 65 to 84%.

`python benchmarks/matmul.py --random-layers 0 --cores 4`

| Tokens | Layer | Median | Worst | Stock PyTorch |
|---|---|---|---|---|
| 16 | 320 to 1280 | 194 / 125 / 171 | 192 / 117 / 160 | 57 / 68 / 61 |
| 16 | 3232 to 3232 | 222 / 170 / 163 | 214 / 163 / 157 | 78 / 82 / 66 |
| 64 | 3232 to 3232 | 422 / 356 / 326 | 360 / 327 / 318 | 117 / 118 / 111 |
| 256 | 3232 to 3232 | 412 / 389 / 411 | 380 / 341 / 355 | 124 / 127 / 140 |
| 1024 | 2048 to 2048 | 441 / 444 / 388 | 416 / 429 / 385 | 133 / 135 / 141 |

## Gradient codec

`python benchmarks/gradient_codec.py`

The table is for 82 million elements and four shards. The squared error is relative to the sum's squared norm. Times are
medians of nine on four cores of an AMD EPYC (Zen 5) virtual machine, with AVX-512 / AVX2. The host was shared: reading the
gradient took 9 to 13 ms, and with every core oversubscribed all times were up to four times as long.

| Bits | Size, MB | Squared error | Encode, ms | Add a quarter of the slices, ms | Decode, ms |
|---|---|---|---|---|---|
| 32 | 327 | 0 | 16 / 15 | 17 / 16 | 20 / 15 |
| 8 | 84 | 0.00007 | 19 / 26 | 23 / 28 | 21 / 25 |
| 4 | 43 | 0.018 | 32 / 31 | 26 / 29 | 20 / 24 |
| 2 | 23 | 0.27 | 24 / 26 | 23 / 26 | 16 / 23 |

`tests/numerics/test_gradient_codec.py` compares every kernel with a NumPy definition, and `test_other_cpus.py` runs the
codec on emulated CPUs.

## Clients and rolling restarts

On one 32-core AMD EPYC host with a load average of 35 to 90 from other work, with three coordinators on etcd.

| What a client sees | Result | Command |
|---|---|---|
| Longest stall in a rolling restart of 7 workers (6 MB stages, 3 holders) and 3 coordinators | 0.05 to 0.08 s in three runs, and no state copied | `python benchmarks/rolling_restart.py` |
| A step across a frozen, cut-off or killed leader, election included | 0.90 to 1.28 s in nine faults | `python benchmarks/client_latency.py` |
| The client's share of that | At most 0.065 s | The same |
| Median step with no status requests; with four clients polling (2 workers) | 68 to 87 ms; 69 to 103 ms | The same |
| `livestage --help`; `livestage status` | 0.05 s; 0.41 to 0.46 s | The same |

## Congestion control

| 16 MB at 1 Gbit/s, 10 ms round trip; median / worst, in ms | No loss | 0.1% loss | 1% loss |
|---|---|---|---|
| BBR | 133 / 136 | 133 / 146 | 135 / 159 |
| Cubic, eight connections | 164 / 244 | 184 / 271 | 1,188 / 1,381 |

These are from `benchmarks/transport_links.py --variants product product-cubic --idle-s 1 --loss-percent N`,
between two network namespaces of an AMD EPYC host.

## Sized jobs

| State, activations per step | Block | Batch | CPU time per step | Chunks changed per step |
|---|---|---|---|---|
| 3 MB, 160 KB | Dense, width 144 | 6 KB | 10 ms | 100% |
| 15 MB, 160 KB | Dense, width 336 | 6 KB | 16 ms | 100% |
| 15 MB, 160 KB, mostly frozen | Dense, width 560 | 6 KB | 34 ms | 6% |
| 1.5 GB, 16 MB | 264 experts, width 496 | 215 KB | 620 to 740 ms | 100% |

Measured by `python benchmarks/sized_stage.py --state-mb 15 --activation-mb 0.16` on one core of a busy AMD
EPYC host. The time includes the update and the digest.

## Validation

`python -m benchmarks.validation --width 2624 --steps 12 --holders N` runs two saturated stages of 993 MB on one host, with one core for each worker.
It alternates three times between no validation and a validation of four batches. The host, a 32-core AMD EPYC, was overloaded by other work,
so a difference below about 0.5 s is noise. The effect on real links is not measured.

| Holders | Median step without; with, s | Longest step without; with, s | One validation, s |
|---|---|---|---|
| 2 | 1.43 to 2.06; 1.45 to 1.94 | 2.38; 2.24 | 20 to 28 |
| 3 | 1.88 to 2.05; 1.80 to 1.93 | 3.01; 2.34 | 29 to 30 |

## Updates and rollbacks

`python benchmarks/updates.py` runs two 1 GB stages with two holders each, at 256 tokens a step, on one shared 32-core host without link limits.
Undisturbed steps took 0.2 to 0.4 s.

| Command | Duration | Longest step |
|---|---|---|
| `update` of the learning rate, three runs | 20 to 26 s | 0.49 to 0.80 s |
| `rollback` to the step of a snapshot, one run | 31 s | 14.8 s |

## Splitting a module

`python -m benchmarks.module_split` splits a Llama with 24 layers of width 1,024 (1.3 GB of weights) into 24 stages.
On one core of a shared AMD EPYC host, with 64 tokens a microbatch:

| | |
|---|---|
| Choosing and verifying the split | 8 s |
| Building a stage | 0.3 to 0.5 s |
| Peak memory for both, beyond the imports | 117 MiB |
| A forward pass in the stage's decoder layer | 12 to 20 ms |
| The rest of `forward`, in the first 23 stages | 2 to 4 ms |
| Sent across a boundary | 280 KB, of which 262 KB are the hidden states |

## The feed

After a million rows of 19 columns, a restart takes about 1 s (`python benchmarks/feed.py --rows 1000000`). The
forecaster's read log takes up to 350 KB per series.

The time to stream a file is linear in its size. With 500 ids and 8 value columns, `--dry-run --rows-per-batch 5000` takes 17 to 18 s of CPU time
for 50 MB and 164 to 194 s for 500 MB (three runs on a shared AMD EPYC host).
