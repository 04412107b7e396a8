# Measurements: a summary up to `ef3d5460`

A step's *stall* is the time that it takes beyond the median of ten undisturbed steps. [Scenarios](../docs/scenarios.md) has the exact definition.
All figures come from AMD EPYC virtual machines (Zen 3 or Zen 5) on shared hosts. Each section names the commit that it measured, and
none was repeated on later code. Run the commands from the repository root.

## The reference job

The reference job is the [built-in forecaster](../docs/forecaster.md) with 24 dense transformer blocks of width 2,624. That is 1.98 billion
parameters, and 0.99 GB of state in each of 24 stages. It trains on CESNET's public traffic data, which the forecaster's page describes.
Its 240 workers have 4 Zen 5 cores, 16 GB of memory, and 1 Gbps links with 10 ms round trips. Their peak rates differed by a factor of 3.3.
Machines without AVX-512 VNNI are [several times slower](avx2-products.md), and were not part of these runs.

The job is [`examples/burnmoor.toml`](../examples/burnmoor.toml), with automatic shards and all [approximations](../docs/approximations.md). Its int8 passes are fused into
single native calls. **That fusion applies to the built-in forecaster only.** Other transformer blocks take [1.2 to 1.5 times as long](user-model-speed.md).

Limit the links, and run this on every machine, each with its own index:

```sh
python -m benchmarks.reference --data cesnet-hourly --feed-options='--value-column n_bytes' --tokens 8192 \
    --job options.log_scale=true options.patch_length=42 holders_per_stage=10 data_parallel_size=auto update_delay=1 \
          microbatch_count=128 matmul_precision=int8 gradient_bits=2 boundary_bits=8 \
    --settling-steps 4 --reclaim 40 --reclaim-at 16 --notice 36 --export-at 19 --crash 3 --crash-at 96 --crash-interval 8 \
    --duration 126 --output results --index "$INDEX" --hosts $HOSTS
```

The first host feeds the job, checks its history and prints the figures. The next three are coordinators. Forty holders are drained at
once, killed at their deadline and restarted 4 s later. An export of 7.9 GB starts during the copies, and three holders crash after the return.

Each row is one run of `ef3d5460` on the same machines. Only the first has `patch_length = 42`. A microbatch has 64 tokens, and 128 in the last row.
The history checker found no violation in any. The first four steps of the second run's log replay with equal digests, in 166 s and about 70 GB on 32 busy cores.

| Load | Events | Tokens a second | Longest stall: planned change; crash; undisturbed |
|---|---|---|---|
| **8,192 tokens every 2 s** | All | **4,084: it kept up** | 0.66 s; 1.00 s; 1.09 s |
| 10,240 every 2 s | All | 5,120: it kept up, and lagged by up to 2.3 s more during the reclaim | 1.13 s; 0.98 s; 1.37 s |
| **16,384 every 2 s, computed once** | All but the export | **8,204: it kept up** | 0.64 s; 0.43 s; 1.42 s |
| 32,768, no idle time | None | 9,127 | None |

**The targets of 8,192 tokens, of 16,384 computed once, and of 2 s for a crash are met. That of 0.25 s for a planned change is missed.** No link was dropped.
In the paced runs, the longest undisturbed stall is the first step after the warm-up, which starts with an empty pipeline.
On other machines, whose mean peak rate was within 1%, `4c704af5` trained 2,786 tokens a second through a reclaim and a return, with 8,192 tokens in four shards and no idle time.

In the first row's run, a batch committed about 3.6 s after it was due, and at most 4.4 s. The median migration took 16 s and the longest 22 s, [before a later change](planned-stalls.md#switches-that-discarded-chunks), the longest
drain 30 s, and the export 49 s. The leader used 0.64 cores with its etcd member. The [journal](time-table.md) shows where the time goes.

The same job earlier, on other machines:

| Commit | Load | Events | Tokens a second | Longest stall: planned change; crash; undisturbed |
|---|---|---|---|---|
| `6d4ce6ca` | **8,192 tokens every 2 s** | All | **4,120: it kept up** | 1.52 s; 1.48 s; 1.90 s |
| `6d4ce6ca` | 16,384 every 2 s, computed once | Reclaim, return, crashes | 7,930: it fell behind by 3% | 2.04 s; 0.72 s; 2.12 s |
| `6d4ce6ca` | 32,768, no idle time | None | 8,356 | 0.17 s undisturbed |
| `4c704af5` | 8,192 in four shards, no idle time | Reclaim, return | 2,786 | 1.49 s; not run; 0.16 s |

## Throughput against other systems

The peer is PyTorch 2.13's `torch.distributed.pipelining` over gloo, with bfloat16 modules and a zero-bubble schedule. It has no gradient
clipping, checkpoints or TLS, and its batches are synthetic. livestage computes every result twice. Both ran the reference job's blocks
on the same four-core machines and links, without idle time between steps.

```sh
python -m benchmarks.peers.reference bfloat16/zero-bubble/2048/64 --index "$INDEX" --hosts $HOSTS
```

The two numbers are the tokens of a step and of a microbatch. With more hosts than `--stages`, the peer runs several pipelines that
average their gradients. With `--lighthouse URL`, they do so through torchft 0.2.0, from `benchmarks/peers/requirements.txt`.

| Stages | Tokens a step | System | Machines | Tokens a second | Ratio to the peer | Target |
|---|---|---|---|---|---|---|
| 2 | 12,288 | PyTorch, eight pipelines | 16 | 1,287 | | |
| 2 | 12,288 | The same through torchft | 16 | 1,275 | | |
| 2 | 12,288 | livestage at `d1972e7`, int8, four shards | 16 | 4,850 | 3.8 | 2, met |
| 24 | 30,720 | PyTorch, ten pipelines | 240 | 1,365 | | |
| 24 | 32,768 | livestage at `ef3d5460`, the last run above | 240 | 9,127 | 6.7 | 2, met |
| 24 | 2,048 | PyTorch, one pipeline | 24 | 345 | | |
| 24 | 2,048 | livestage at `682c56b`, int8, no shards | 48 | 626 | 1.8 | 6, missed |
| 24 | 1,536 | livestage at `682c56b`, float32, no shards | 48 | 260 | 0.75 | 3, missed |

Each row is one short run, and the peer's rows are the mean of two steps. The peer ran two settings on 240 machines, three on 24 and one on 16,
so it may have a faster one. A synchronous pipeline like the peer's also gains from larger steps.

For smaller models in float32, `python -m benchmarks.peers.steps compare` trains three stages with both systems on one host. At `39cf15a`,
livestage was 1.5 to 2.65 times as fast on Zen 5, where the peer's MKL is slow. On Zen 3, it ran at 0.85 to 0.93 times the peer's speed.
The target is 2. Those runs predate the executor process, which adds 7 to 9 ms to a step.

## Scaling

Each point is one run of five to seven steps, with two stages and K shards on 4K servers. The batch grows with K.

```sh
python -m benchmarks.reference --data cesnet-hourly --feed-options='--value-column n_bytes' --tokens $((3072 * K)) \
    --job options.log_scale=true holders_per_stage=$((2 * K)) data_parallel_size=$K microbatch_count=$((48 * K)) \
          matmul_precision=int8 gradient_bits=$((K > 1 ? 2 : 32)) boundary_bits=8 \
    --stages 2 --period 0 --reclaim 0 --settling-steps 0 --duration 6 --output results --index "$INDEX" --hosts $HOSTS
python -m benchmarks.reference.plot_scaling journal/scaling.svg   # plots benchmarks/reference/scaling.csv
```

![Tokens a second against servers](scaling.svg)

At `d1972e7`, 16 four-core servers trained 2.35 times as fast as 4 on 1 Gbps links, and 3.24 times as fast on 10 Gbps links. The target
is 3.2. The plot's one-core runs are from `ee28630`, with width 1,536 and 2,048 tokens a shard.

## Stalls at scale 1:100

These [scenarios](../docs/scenarios.md) run the forecaster on real processes on one host. State, activations and link rates are all
divided by 100, so a copy takes as long as it does with 1.5 GB a stage.

```sh
python benchmarks/stalls.py examples/scenarios/planned_changes.toml --seeds 61 62 63 --output /var/tmp/stalls
```

| Scenario | Servers | A batch every | Longest stall for each of three seeds, s | Target, s |
|---|---|---|---|---|
| `planned_changes` | 40 | 2 s | 0.09, 0.05, 0.12 | 0.25, met |
| `server_faults` | 36 | 2 s | 0.07, 0.09, 0.10 | 1, met |
| `leader_failover` | 24 | 1 s | 0.68, 0.65, 0.52 | 0.75, met |
| `saturated_handoff` | 18 | No idle time | 0.39, 0.54, 0.32 | 0.5, missed once |
| `planned_bursts` | 240 | 2 s | 0.20, 0.34, 1.33 | 0.25, missed twice |
| `mass_crash` | 240 | 2 s | 0.16, 0.51, 0.51 | 0.5, missed twice |

Every listed run kept all promises. The smaller fleets ran at `6814362`, on 8 Zen 3 cores each. The 240-server fleets ran on 32 cores,
on earlier code, before `696da1e`. They need those cores: on 8, `planned_bursts` stalled for 3.2 to 6.8 s, and missed the promised 5 s in two of five runs.

This is a run of `evening_reclaim` on 240 servers, from before `987c6e3`. The peak is a crash of the leader.

![Step times through an evening reclaim on 240 servers](reclaim.png)

[One run with 1,000 workers](measurements-fleet.md#1000-servers) and 96 stages, at `234c454`, kept up with a batch every 2 s.
It stalled for 1.38 s when the leader crashed, and for 0.86 s when 160 servers were reclaimed. Its log was not replayed.

## Fleet changes in other systems

```sh
python -m benchmarks.peers.fleet_changes --parallel 4   # installs torchft 0.2.0 into ~/.cache/livestage-peers
```

Every system trains three stages of 15 MB on 10 Mbit/s links. One server leaves or fails, and the trial lasts until a spare has replaced it.
The table gives the longest gap between two steps in seconds, as the range of three trials on a loaded host. Unlike a stall, a gap includes
the step itself. **These figures are from livestage 0.1**, before commit `3432563`.

| System | Usual gap | Planned change | Crash | Freeze |
|---|---|---|---|---|
| livestage, 3 holders | 0.21 to 0.34 | 0.48 to 0.64 | 0.51 to 0.63 | 0.45 to 0.87 |
| livestage, 2 holders | 0.21 to 0.34 | 0.41 to 0.51 | 13.8 to 14.0 | 13.8 to 14.1 |
| torchrun elastic, 1 pipeline | 0.31 to 0.34 | 21.7 to 22.5 | 21.6 to 23.4 | 24.1 to 25.3 |
| torchft, 3 pipelines | 6.2 to 6.8 | 20.5 to 20.6 | 20.4 to 20.9, and one trial timed out | 20.3 to 20.7 |
| torchft, before the spare joins | | 6.4 to 6.6 | 12.6 to 15.5 | 6.4 to 16.0 |

torchft's pipelines average their gradients, so in real use each trains on different data. livestage's holders here repeat the same step.

## Choosing the number of holders

If a crash leaves a stage one holder, commits stop until a spare has copied it. If it leaves none, the job halts.
`python -m benchmarks.migration risk` computes both probabilities for 24 stages, when random servers out of 240 crash at once:

| Holders | 10 crash: commits stop | 10 crash: the job halts | 40 crash: commits stop | 40 crash: the job halts |
|---|---|---|---|---|
| 2 | 89.8% | 3.72% | 100% | 49.4% |
| 3 | 10.7% | 0.127% | 85.9% | 10% |
| 4 | 0.495% | 0.00374% | 31.8% | 1.62% |
| 5, the default | 0.0183% | 0.000095% | 6.97% | 0.248% |

## Memory, disks and restarts

In the reference job at 8,192 tokens, the median worker used 5.4 GB of memory at `6d4ce6ca`, and the largest 5.6 GB. In the first run above, the median worker wrote
1.7 TB a day, where the target is 1.6. A higher [`restart_time_s`](../docs/configuration.md) reduces the writes, and `livestage check` estimates them for your model.

| Measurement | Result | Commit | Command |
|---|---|---|---|
| Disk writes for a stage of 1.5 GB without shards, at a step every 2 s | 6.8 TB a day, from one run | `42e480c` | `python -m benchmarks.migration run disk --runs 1 --parallel 1 --output results` |
| Cold restart of a fleet with one stage of 1.5 GB, on one 8-core host | 13.5 to 20.5 s in five restarts | Before `ac133d4` | `python benchmarks/fleet_restart.py --restarts 5` |
| Export of 8 stages of 400 MB at 1 Gbps | 1.10 times the links' minimum time, in three runs | `39cf15a` | `python benchmarks/export.py --stages 8 --holders 1 --state-mb 400 --link-mbps 1000` |
| Replay of 24 stages on 4 cores | 1.32 to 1.72 times its compute time per core, in six runs. The target of 1.25 is missed | `39cf15a` | `python -m benchmarks.replay --steps 16` |

A restart within the promised 30 s needs a server that has its cores, memory bandwidth and disk nearly to itself. At commits up to `9db1a7b`,
16 restarts on four-core machines took 10.0 to 26.6 s. One such machine took 31 and 34 s at another time, and a heavily overloaded host took 56 s.

## Updates, rollbacks and validations

These runs had two stages of 1 GB on one shared 32-core host, without link limits. They were recorded in `2a5d9f9` and `a9d63c6`, and the rollback at `012adfe`.

| Operation | Duration | Effect on training | Command |
|---|---|---|---|
| `update` of the learning rate, three runs | 20 to 26 s | The longest step took 0.49 to 0.80 s, where a usual step of 256 tokens took 0.2 to 0.4 s | `python benchmarks/updates.py` |
| `rollback` to a snapshot's step, one run | 30 s | The longest step took 4.0 s | The same |
| `validate` of four batches, with one core a worker and no idle time, when it used one holder of each stage | 20 to 28 s | None was visible, but the overloaded host hid any difference below 0.5 s | `python -m benchmarks.validation --width 2624 --steps 12 --holders 2` |

A [new split](../docs/updates.md) into three stages of 1.5 GB paused training for 44 and 52 s, where the target is 60 s (`python -m benchmarks.new_split`).
All processes shared four cores, without link limits. With 24 such stages, a 10 Gbps link of the command's host would alone need 87 s, so the target is [missed there](new-split.md).

## Forecasts

On the reference job's 240 machines, at 8,192 tokens every 2 s, the workers' sessions for one refresh of 50,000 series lasted 115 s, where the target is 120 s. Training fell 6.5 s behind and caught up.
That is one run of `python -m benchmarks.fleet_forecast --config CLIENT.toml --series 50000`, [timed from the logs](time-table.md#after-the-work-on-stalls-and-latency).

The runs below had three or four cores of a Zen 5 host that other work overloaded. The [journal](fleet-inference.md) has each run.

| Operation | Result | Target | Command |
|---|---|---|---|
| An int8 [refresh](../docs/predictions.md) on one stage of the reference job, while it trains. Three holders have one core and 1,250 series each, as a four-core holder has 5,000 of 50,000 | 81 to 197 s in three runs, and training lost up to 17 s. With `computations_per_shard = 1`, 39 to 75 s and up to 6 s | 120 s, missed in one run, and 45 s of each 300 | `python benchmarks/fleet_forecast.py --stages 1 --holders 3 --series 3750 --quorum-sizes 1 2` |
| `forecast` of 50,000 series of 348 rows, from a 0.3 MB snapshot | 34 to 84 s and 930 to 981 MB, in six runs on three layouts | 30 s, which is missed, and 1 GB | `python benchmarks/forecast_series.py DIRECTORY --layout by-time` |
| Forward passes from a snapshot of width 2,624, against stock PyTorch in bfloat16 | 1.48 to 2.19 times as fast with int8, and 0.44 to 0.61 in float32, in six runs | 1.5 with int8 | `python benchmarks/snapshot_forward.py --series 512` |

## Predicted step times

On an idle four-core machine, `livestage check` predicted 4 to 22% less than the median step of five two-stage reference runs at `d1972e7`.
Its model was corrected after those same runs, so they are no independent test. For one-core machines, where the network competes with the
passes, it predicts 18 to 53% too little. The target is 25%.

## Other missed targets

These were last measured at earlier commits, mostly `39cf15a`, and the journal has their details.

- The [migration of an unscaled 1.5 GB stage](measurements-fleet.md#full-size), which has 264 experts, missed the stall target in four of seven runs.
- [`thousand_servers`](measurements-fleet.md#stalls-at-scale-1100) missed the stall target in its one run.
- [Steps that are limited by the links](measurements-steps.md#link-bound-steps) missed their target of 1.15 times the links' minimum time.
