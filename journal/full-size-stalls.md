# Stalls at full size with `"auto"` and an update delay

## Problem

Two runs of the reference job on 240 virtual machines missed the target of 0.25 s for a planned change. The *paced* one had 8,192 tokens
every 2 s, and stalled for up to 1.7 s during the reclaim and the return. The *saturated* one had 16,384 tokens a step. It took 2.36 s a step
on 240 servers and 3.02 s on 200. The evidence is four traces of five steps, the nodes' logs, and CPU samples of every second.
No trace covers the paced run's slowest steps, so their causes are inferred from the logs.

## Causes

| Observation | Cause | Measurement | Fixed |
|---|---|---|---|
| Saturated steps 29 to 32, up to 3.8 s | **A forward pass into untouched memory takes three times as long.** It hits new holders, and holders whose shard grows | One holder's passes went from 16 to 47 ms at the 23rd of 41 microbatches, after a shard of 19. Above a holder's earlier peak of open microbatches, 12.4% of the passes took twice their usual time, and 1.9% below it. Backward passes: 1.1% | Partly |
| The same steps | **A new holder led at once, with the median's speed.** The leavers went as soon as it had the head | The four busiest holders of step 31 were all new. One had the largest shard in its second step, at 67 ms a pass against 19, and ended 3.7 s after the median | Partly |
| Paced steps 32 to 35 | Probably both. Each follows the release of three or four leavers from a stage with new holders | Stage 7 got its last new holder at 39.6 s and lost five leavers at 40.6 and 43.1 s. Step 35 ended at 46.8 s. After the return, a new holder was all of step 62's critical path, at 22 ms a pass against its later 11 | Partly |
| Paced steps 34 and 35 | A stage gives up its slow servers first, so the stages that the reclaim hit hardest get them | Two of the nine moved servers, and one of them in stage 7, lost 0.7 to 1.4 of their four cores to the host | No |
| 28% slower on 200 servers | 16 stages had 8 holders, so all had four shards instead of five. The ninth holder of the other eight adds nothing | That alone gives 25%. The traced steps also had the page faults. The next five steps took 2.70 s, or 14% more than on 240 | A limit |
| Saturated step 20, 4.5 s | Not the reclaim: step 19 was slow too, and ended 2.3 s before the notice. Probably stolen CPU time | Two holders lost 1.1 to 2.0 cores in those seconds. One of them had been all of step 17's critical path, at 2.4 times the median | No |
| Paced step 50, 3.7 s | Not found. 40 learners started within 10 s, and all 8 holders of a stage are both sources and needed for the commit | 49 spills and 68 checkpoints ended in steps 48 to 50, against about 5 checkpoints a step before. One holder's checkpoint of version 48 ended 0.6 s before the commit, and an update can wait for that | No |
| Latency of 3.3 s instead of 2.6 s | The next step's forward passes run before the older step's pieces and sums | On stages 0 to 6 they take up to 0.42 s before the last piece. On all stages they take up to 0.38 s more before the update, partly in idle time | No |
| 16 of 25 copies unfinished | No defect: they began at most 4 s before the last commit | | |

I first suspected checkpoints. A forward pass during one took 0 to 14% longer in the saturated run, and no holder had two shards in any traced step.

## Decisions

- **An executor keeps heap for the largest shard of any layout so far, in every open step.** It takes the smallest growth of the heap in four
  forward passes as a microbatch's memory. A thread faults the pages in with `MADV_POPULATE_WRITE`, which changes no byte, so no pass waits for it.
  That needs glibc 2.33 and Linux 5.14. Doing it during the copy would be better, but a learner has no input from which to learn the size.
- **A leaver stays until its replacement has a speed.** The replacement then has about two steps with a shard for which nobody waits. The deadline's
  margin comes first. In an idle job, or six steps after the promotion, the leaver goes anyway.

## Measured

**The leaver's rule,** in the simulator, with 0.3 ms for each token in untouched memory (`ReferenceFleet.page_fault_s`, or `--page-fault-ms` of
`benchmarks.slow_servers`). Three of a stage's eight holders drain, with three spares: 2 stages, 16,384 tokens, a backlog, 2.85 s a step, three seeds.
The simulator does not model the heap reserve.

| | Longest stall, s | Sum of the delays, s | Drain, s |
|---|---|---|---|
| Before | 0.92, 1.07, 0.90 | 1.04, 0.71, 1.05 | 21, 20, 21 |
| **The leaver stays** | 0.53, 0.38, 0.53 | 1.25, 0.41, 1.25 | 26, 26, 26 |
| A holder without a speed counts as twice as slow | 1.17, 0.83, 1.15 | 1.66, 1.64, 1.67 | 21, 20, 21 |
| Both | 0.40, 0.41, 0.40 | 1.25, 1.22, 1.25 | 26, 26, 26 |

So the rule halves the longest stall, does not lower the total delay, and makes a drain two steps longer. The target is still missed.

**The heap reserve,** with `python -m benchmarks.activation_memory`: a real executor of the reference stage on four cores. Its shard has 19 microbatches
in steps 1 to 3, and 39 in steps 4 and 5. A microbatch keeps about 35 MB. In one run each, the main thread's page faults in steps 4 and 5 fell from 82,376
to 6,304, and a pass took 20.2 and 16.6 ms instead of 22.3 and 21.8 ms. The peak was 6.1 GB both times, but a holder that only has small shards now reaches it too.
[Later traces](planned-stalls.md) found further causes, and a defect in each change.

## What failed

Counting a holder without a speed as slow gained nothing by itself, as the table shows. After a return from 8 to 10 holders, the next eight steps took
21.5 s with it and 21.3 s without. It was removed.

The simulator's first model of the faults never freed a shard that its holder had left unfinished. The holder's memory then grew in every step, and the
leader's rules seemed to make a stall longer. Its figures are not used here.

## Traces of the reclaim and the return

No trace covered the paced run's slowest steps. One host cannot run ten holders and their learners at real speed, so the question for separate machines is:
what do the steps that stall during a reclaim, an export and a return wait for? Copies and exports load each stage by itself, so four stages on 44 machines should answer it.
