# Forecasts from the running fleet

**Problem.** A forecast needed an export. For the reference job that is 8 GB of weights, and about five hours on one server for 50,000 series.
[Validation](validation.md) already ran forward passes on the fleet, but on one holder of each stage, with one thread, and the client relayed every activation.

**The limit.** 50,000 series are 800,000 tokens. Each of a stage's ten holders then has 13 TOP of products, and 840 MB of float32 activations in each direction.
The link needs 7 s. Four cores of the host below need 7 s with int8 and 24 s in float32, and the fleet's median server is slower.
Through one client, the 23 boundaries would be 193 GB each way, or 26 minutes at 1 Gbps.

All times are from four cores of a Zen 5 host whose load average was 40 to 135 on 32 cores. Equal runs differed by up to 1.5 times.

## Routing

| Option | Outcome |
|---|---|
| The client relays | Replaced, by the calculation above |
| A fixed route for each batch, chosen when it starts | Not built. The choice for the last stage is 23 hops old, and a loss repeats all of them |
| Holders choose their successor | Not built. Each would need its own flow control, load estimate and repair |
| The client directs each hop, and the next holder fetches | Chosen. It costs two round trips a hop, which the holder's second call hides |

The sender retains a batch's activations until the next stage has a result. So one rule covers a crash, a drain, a lost message and a slow holder: run
that hop on another holder. A holder accepts only activations that it asked for, and has at most five batches, apart from repeated ones.
In virtual time, holders with speeds of 1, 4 and 4 got 50, 200 and 200 of 450 batches, within 5 (`tests/client/test_inference_routing.py`).

The tests on real processes had passed with three mistakes. That test found the first and the third, and I saw the second while reviewing.

- The timeout for a lost transfer doubled for the whole stage and never shrank. With 2% loss it passed 300 s, in 1 of 12 seeds. It now follows the stage's median call.
- Before a stage's first result, a call counted as overdue after 3 s, so long passes ran on every holder. Nothing is overdue before that result now.
- Three losses of one batch dropped its source, even a stage's last one, in 36 of 600 seeds. Now only a source that has delivered nothing since is dropped: 0 of 300.

A replacement holder cannot join a refresh, since the step's image is gone. If all of a stage's sessions are lost, everything restarts at a newer step.

## Yielding to training

`benchmarks/fleet_forecast.py`: two saturated stages of the reference job with two one-core holders each, and 2,500 series, which is the full-size load per core.

| Priority, precision | Refresh | Mean step before, during, after | Training lost |
|---|---|---|---|
| `SCHED_IDLE`, int8, one run | 174 s. One holder needed over 39 s to build its stage, and took no part | Not recorded | Not recorded |
| Nice 8 with `SCHED_BATCH`, int8 | 44.2, 48.4, 44.4 s | 1.57, 1.65, 1.49; 1.49, 1.49, 1.28; 1.17, 1.52, 1.53 s | 3.3, 3.5, 5.6 s |
| The same in float32, one run | 131 s | 1.53, 1.60, 1.45 s | 9.3 s |

I had expected idle time to suffice. It does not once holders are busy or share their host: in the first run, other processes at nice 19 also had those cores,
and the idle process got 7% of one. That run is therefore no clean comparison. Nice 8 has 14% of a contended core, which bounds the cost and guarantees progress.

The int8 products need 7 s of a core, and 44 s is about what a share of 15% gives. So the share sets the time, not the routing or the kernels.
**Not measured:** full size, links with delay, overlapped steps, and holders with four threads, where a preempted thread delays the other three.

## Two computations of each batch

The tables above are for one holder of each stage, so a server that miscomputed returned a wrong result unnoticed. Now a stage's result counts once as many
servers as a training step needs have reported the same digests of its input and its output.

| Option | Outcome |
|---|---|
| Run the whole pipeline twice, and compare the results | Not built. The two routes must share no server in any stage, and a difference names no culprit |
| Repeat a sample of the batches | Not built. It finds a server that is often wrong, but not a flipped bit |
| Compare only the outputs | Not enough. Both holders can fetch the same activations, which their sender damaged after its digest |
| Compare inputs and outputs at each hop | Chosen. A third server decides a difference, and the two copies of the activations also survive a crash |

A batch that has one result occupies capacity while it needs a second. If that call waited behind new batches, which wait for this capacity, the stage would deadlock. So only
a batch's first calls queue. In virtual time, 300 seeds with 2% loss and crashes passed, and 300 more with a miscomputing holder in every stage.

The cost, alternately, with one stage, three one-core holders and 3,750 series in int8. The host's load average was 40 to 60, and the step alone took 1.1 to 1.8 s, so a loss can come out negative.

| Servers for each batch | Refresh | Training lost |
|---|---|---|
| 1 | 52.5, 74.5, 39.3 s | 6.1, -10.9, 4.5 s |
| 2 | 197.3, 80.5, 108.2 s | 16.9, -2.0, 16.1 s |

The passes double, and so does the median. I did not find the cause of the 197 s. The target of 120 s now has no margin, while training loses at most 6% of the 15% that it may.
The 14% share of a core sets the time, so a lower `INFERENCE_NICE_INCREMENT` is the next thing to measure. A stage with one live server no longer predicts, as it no longer trains.

## The same bits as the export

The default is float32, also for a job that trains in int8, because an export does not say how it was trained. Boundaries stay float32: the link has room,
and rounding them would make the result depend on the split. With int8, both paths replace each `nn.Linear`'s `forward` with one function. Reusing the training step's
layers would have left frozen weights in float32 on the fleet, but not in a snapshot. A snapshot now runs under the numerics profile too.

| Forward passes of two blocks of width 2,624, alternately | Series a second | Against bfloat16 in the same round |
|---|---|---|
| Stock PyTorch in bfloat16, at its best batch size | 230, 168, 201 | |
| A snapshot in float32 | 105, 103, 115 | 0.46, 0.61, 0.57 |
| A snapshot with int8 | 339, 341, 421 | 1.48, 2.03, 2.09 |

A later round on three cores gave 2.19, 2.04 and 1.78 with int8, and 0.55, 0.56 and 0.44 in float32.

## Reading 17 million rows

`benchmarks/forecast_series.py`, with 50,000 series of 348 rows and a 0.3 MB snapshot. The old version has one thread, and ran on one core while the new one had the
other three. An earlier round of the old version took 96, 84 and 158 s. I profiled the first layout, briefly the third, and never the second.

| Layout | Before | After |
|---|---|---|
| One file, by time | 103 s, 2,785 MB | 75 and 50 s, 928 and 949 MB |
| One file, by series | 72 s, 2,391 MB | 47 and 34 s, 979 and 980 MB |
| 87 files of counters, with jitter and 1% missing | 100 s, 2,783 MB | 84 s, 942 MB |

**The target of 1 GB is met, and that of 30 s is missed.** In a run of 79 s by time, imports took 3 s, the schema's proposal 7, reading 46, and series, model and output 23.
The reader's thread alone used 37 s of CPU, mostly in eight regular expressions for each row, in splitting cells, and in a digest of each row in Python.
Each series then costs 0.3 to 0.8 ms of small NumPy calls under the GIL. Reaching 30 s needs several blocks parsed at once, and the series' checks vectorized.

A later run by time took 56 s on three cores, and 981 MB. Its threads' stacks were sampled in another of 56 s. Imports took 2 s and the proposal 5. Reading took 31 s, and waited for the one thread that scans:
12 s in regular expressions, 5 in digests and 4 in splitting. Series, model and output took 18 s, of which the model had 6. Normalizing the batches seemed to take 10,
probably in waits for the GIL, which the thread that builds the series holds. Without any regular expression, 44 s would remain.

| Change | Its own effect |
|---|---|
| No list of all rows or all series; the store shrinks its old arrays while it fills the new ones | 2,787 to 1,064 MB |
| Collecting the proposer's sample, breaking the converter's reference cycles, and no meta device for a small snapshot | 1,142 to 920 MB, and 2 s |
| A thread that reads ahead | Reading took 40 s for 50 s of CPU |
| Key lookups for many reads at once, shared time grids, and series built while the model runs | Not separable from the noise. The profile had 1.0 s for each 3.5 million lookups, and 0.15 ms for each grid |
| Each regular expression on three threads | Failed: 5.0 and 5.3 s for 3.5 million rows, against 3.7 and 5.3 s. Removed |

## Following a source

A followed series discards slots beyond two contexts. Where several rows share a slot, slots are counted from the first row, so cutting at any row would shift them:
the cut is at the row with the first one's phase. The feed omits the newest rows that share a slot, since it cannot undo training on them. For a forecast that dropped the
last hour, so it uses them, as a whole read does.

Staleness is by the wall clock. Comparing with the source's newest row would call every series current after the source itself has stopped.

## Sessions and their faults

1. The client opens a *session* on every holder, or on two of each stage for each batch. The holder builds its stage in a second executor
   process, at a low priority: it gets the idle CPU time, and 14% of a core that training uses.
2. The client pins one step on those holders. Each process copies the weights, and its pin ends. So each needs memory for one more copy of the
   weights, without the optimizer state, and half as much again with int8. It also retains the activations of about five batches.
3. The client directs each batch to the two least busy servers of the next stage, which fetch the activations from the previous one.
   Their result counts if the digests of their inputs and outputs agree, as in a training step. A job with shards and `computations_per_shard = 1`
   uses one server, unchecked. Only the batches, the digests and the results cross the client's link.

| If | Then |
|---|---|
| A holder or its process crashes, leaves or is cut off | The stage's other sessions take its batches, at the same step |
| A holder needs three times its stage's usual time for a batch, and at least 3 s | Another holder runs the batch too, and the first two results count |
| Two results differ | A third server decides, and the outvoted one gets no further batch. The model's output must not depend on earlier batches |
| A stage has too few sessions left, or none that agree | Everything starts again at the current step, up to six times |
| The job is updated before the weights are copied | Likewise. If `batches` is a function, each attempt calls it with the manifest that it runs |
| The model raises an exception | The call fails with its traceback |
| One call takes longer than the timeout | Its process is killed, and the call fails. `--every` continues |
| Another client has the holders of a stage | This one waits, for up to the timeout |
| The client is killed, or cannot tell a holder that it is done | That holder ends the process after 30 s |
| Training leaves no idle CPU time | It slows down by about that share while the passes run |

## Opening 240 sessions

On 240 machines, the first attempt of a refresh failed on all ten holders of the last stage, and the second used only 223 holders. Their logs show no session. The client dials all of them at once, and the
transport drops a message that waits for its connection for over a second. So the opening request was dropped, and the next poll found no session. That is inferred from the logs, and reproduced in virtual time.
A poll now repeats an opening request that has no answer. The refresh took 101 s with the fault, and was not measured again.
