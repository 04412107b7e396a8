# The stall that followed the export

## Problem

On 240 machines, three runs of three stalled 2.5 s in step 33, and a run with one shard 4.4 s in step 32. Each stall came a few
steps after the drains and an export had made over 100 holders write a checkpoint. No trace covered it.

## Cause

Neither the export nor the copies. The schedule put them just before step 32 in every run with a 2 s period.

The workers' peak memory showed the cause: the holders with an extra gigabyte were those of stages 1 to 9, in five runs. These stages'
tensor names have one digit, which puts the end of their trailer within a few bytes of a page boundary. The trailer has the learning rate
as text, and in steps 32, 73, 155 and 196 of the warm-up that text is shorter. The image was then one page smaller. The pool kept
buffers of one exact size, so it discarded all and faulted in new ones, and again in the next step.

A buffer now has 0.4% of headroom, and serves any size or layout that fits. So an attribute whose shape varies allocates nothing
either. Stored bytes are unchanged. A state that keeps growing still allocates its images once per 0.4% of growth.

| Stage 9 alone, one pin, one run each on a loaded host | Before | After |
|---|---|---|
| Update of steps 32 and 33, s. Other steps took 0.13 to 0.26 | 0.26, 0.36 | 0.19, 0.14 |
| Peak memory, GB | 4.1 | 3.4 |

This host does not reproduce the stall's length. In the fleet's traces, a learner's first update, into new memory, took 1.5 s.

**Wrong guesses.** The deletion of old checkpoints, writeback, the export's traffic, garbage collection, and the batch of step 33.
In traces of the return, no deletion took over 5 ms and no step record over 153 ms, and one run's return stalled only 0.33 s despite its spills.

## Fewer pins

Every holder of a stage pinned for each export and copy, which cost most of them an early checkpoint, and a spill if two versions
were pinned. An export now pins two holders a stage, and a copy three, with one more for each further learner. The others are asked when
those fail. The price is that an export or a copy starts again if all of its few sources crash. Holders are ordered with the slowest
last, and an export read only the last one. It now reads both pins, unless that would load both leading replicas.

## Tried, and not kept

| Option | Without | With |
|---|---|---|
| Hold a single reader's bulk writes while gradients are on the wire. Longest stall in s, of 2 x 8 holders with four shards at scales 1:50 and 1:100 | 0.55, 0.56, 0.00, 0.25 | 0.43, 0.52, 0.20, 0.21 |
| Write an export's whole blocks with `O_DIRECT`. Seconds for 8 x 600 MB | 8.8, 8.3 | 12.4, 15.3 |
| The same, with the partial blocks written in batches | 8.8, 8.3 | 8.5, 8.4 |

The host's load average was 50 to 130, and steps without a copy varied as much as those with one. On 18 separate machines, in one run
each, the hold was worse: a stall of 1.49 against 0.57 s, migrations of 20 against 11 s, and an export of 29 against 13 s. There, four
processes wrote 3 GiB in 1.5 s with `O_DIRECT`, and in 0.7 s without.

## Why exports took 56 to 109 s

The receiving machine was the limit, in the one trace that covers a download: ten seconds of the 56 s export. The sources whose requests and responses could be paired answered in a
median of 0.1 to 0.3 ms, and one in 1.7 ms, so a slow holder was a wrong guess. Most sent 10 to 25 MB/s. Their sum stayed between 174 and
233 MB/s for eight seconds, while several stages finished. At 200 MB/s, 7.9 GB take 40 s. That machine had four cores for eight download
processes, the feed, the recorder and its network's tunnels.

## Open

- Whether that machine's cores or its tunnels gave the 200 MB/s, and why other exports took twice as long. With 24 sources on one host,
  each download process spent 4.9 of 7 s in `pwrite`, but the fleet's disks showed no such limit.
- The 0.57 s above was a new holder's first step with a shard, whose forward passes took 738 ms against 327. Its leaver had retired
  0.5 s after the promotion. Keeping the leaver for that step was not tried. The steps during the copies and the export stalled up to 0.35 s.
- The migrations of 61 and 82 s were both to one machine. It received 19 MB/s in both, from the holders of different stages, and in
  the first run two other learners of its stage took 13 s. The logs do not show whether its link or the copy's window was the limit.
- With one shard, checkpoints cost 54 MB/s. Halving that needs 20 s of replay between checkpoints, which with the start-up does not fit
  in P4's 30 s (`restart-time.md`).
