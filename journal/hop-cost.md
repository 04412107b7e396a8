# The cost of a hop

## Problem

A step has 46 hops in series. On 240 machines, each cost this beyond its pass and 5 ms of latency (means on two steps' critical paths, in ms):

| | Pass to send | Wire and TLS | Arrival to call | Call to pass |
|---|---|---|---|---|
| Forward | 1.1 | 4.1 | 0.3 | 0.5 |
| Backward | 1.6 | 6.7 | 0.5 | 0.5 |

A 168 kB tensor needs 1.35 ms at 1 Gbit/s. The last column recurs between queued passes.

The figures below are from a shared host at load averages of 80 to 140, with two scripts that are not in the repository. The *link test* sends 16 tensors
8 ms apart over the emulated link of `benchmarks/exchange_links.py`. The *holder test* is `benchmarks/hops.py` with one
holder on four cores, passes of about 4 ms, and neighbors that sleep instead of computing.

## Changes

| Change | Evidence | Its own gain |
|---|---|---|
| A 2 MB receive window from the start | One traced step changed half of all links. A new link's slowest tensor took 32 ms, and a used link's 12 (medians). `TCP_INFO` showed 64 ms limited by the window | Link test, first three tensors: 30, 36, 40 to 9.1, 8.5, 8.0 ms. First 1.2 MB piece: 79 to 26 ms |
| `boundary_bits = 8` | Wire time, TLS, copies and hashes all grow with the bytes | 168 to 89 kB. Link test: 7.7 to 7.0 ms for a single copy. Encoding and decoding with cold caches: 0.78 to 0.41 ms |
| A nested epoll for the executor's replies | A Unix socket wakes its reader on the writer's core. While the other threads spin, no core is idle, so the event loop preempted the next pass | Holder test, mean gap between queued passes: 0.59 to 0.33 ms, one run each |
| Racing sources send in opposite orders | Both served the same subscriber first, so both first copies shared its link | Not measured. At most one tensor's wire time |
| Payloads go before other actions; an event updates only its stream; small copies avoid ctypes | Python is 61% of the event loop's time, the kernel 19% and TLS 7% | Only measured with the others |

All together, in three alternating pairs of holder tests:

| | Before, 16 bits | After, 8 bits |
|---|---|---|
| Python and IPC of a hop, sum of medians, ms | 1.05, 1.05, 0.90 | 0.80, 0.72, 0.75 |
| The same, sum of means | 1.57, 1.50, 1.40 | 1.10, 1.00, 1.19 |
| Mean gap between queued passes, ms | 0.56, 0.60, 0.51 | 0.44, 0.40, 0.40 |
| The worker's CPU in a step, without its executor, ms | 74, 80, 69 | 62, 63, 63 |

On separate machines, with two stages and other work's faster passes, a tensor's median transfer fell from 9.5 to 9.7 ms (two runs) to 8.2 to 8.5 (one run,
on other machines). A pass's mean IPC fell from 0.35 to 0.46 ms to 0.19 to 0.28.

Rounding errors could add up over many boundaries, so the text task also ran with 24 stages of width 256 (one seed). All approximations cost 0.25% of
validation loss with 16-bit boundaries, and 0.13% with 8.

## What failed

- **Wrong guess:** BBR's pacing or its restart slows a tensor on an idle link. On a used connection, the link test takes 7.7 ms before and after a restart.
- **Wrong guess:** hashes and copies matter. XXH3 is 1% of the event loop's time, and `memmove` 3%. A pass evicts the caches, so the
  cost is the amount of code that a hop runs: encoding in 16 bits takes 33 µs in a loop, and 400 µs with cold caches.
- A 1 ms scheduler slice for the event loop sent 0.05 ms sooner, but lengthened the gap between passes by 0.2 ms. Slices of 6 and 30 ms for the executor gave nothing consistent.
- The executor at nice 10, or its helper threads in `SCHED_IDLE`, made passes 35 to 45% longer beside other load.
- Pinning the executor's first thread to one core, and the event loop to the others, cut the gap to 0.19 ms. It is not used: new threads
  inherit the mask, and two workers on a host would choose the same core.

Running backward passes ahead of forward ones was not tried. The order of passes is part of a step's result.

## What remains

A transfer still takes about 2.5 ms more than its latency and wire time. A small message takes 0.7 ms more on those machines.

With packets of 1,500 bytes instead of 60,000, slow start limits a new link, and its first tensors still take 43 to 47 ms. No socket option
sets the congestion window.
