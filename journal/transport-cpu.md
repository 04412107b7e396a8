# The transport's CPU time

## Problem

At scale 1:100 a holder used 150 ms of CPU a step, of which compute took 16. All figures are from a 32-core AMD EPYC
virtual machine at load averages of 20 to 45, with Python 3.11 and OpenSSL 3.0, before the worker's rewrite.

## Each part alone

`benchmarks/transport_costs.py`, in µs for sender and receiver together, before any change. Ranges are of four runs.

| | Bare TCP | Bare TLS | Product |
|---|---|---|---|
| A vote | 9 to 12 | 14 to 17 | 18 to 25 |
| 10 kB | 10 to 11 | 20 to 26 | 24 to 38 |
| 1 MB | 190 to 240 | 1,270 to 1,930 | 1,300 to 2,070 |

Encoding a vote takes 1.0 to 1.6, splitting its frame 1.6 to 2.6, and decoding it 0.5 to 1.0. A task on a lane takes
22 to 68. A timer takes 1.5 if the thread stays awake, and 110 to 180 if it sleeps first.

**Wrong guess.** I expected waste in framing and encoding. They are a fifth of a small message. A wakeup costs as
much as five messages.

## In a holder

25 holders of 5 stages, with the links of `undisturbed.toml`, and thread CPU clocks around each call:

| Per step | Count | CPU, ms |
|---|---|---|
| Reads, without the handlers | 107 wakeups for 38 messages | 11.7 |
| Sends, with the testbed's packet forwarding | 51 | 7.6 |
| Message handlers | 38 | 5.1 |
| Timer callbacks | 21 wakeups for 18 timers | 4.7 |
| Starting timers and lane tasks, and the sweep | 40 | 1.4 |
| The loop's sleeps and wakeups, and lane completions | | 11.2 |
| The loop's thread | | 41.6 |

A send costs 150 µs here, and about 10 in a tight loop, probably because the caches are cold. So the number of messages
and wakeups matters, and the code on their path hardly does.

## Changes

Cluster figures compare pairs of runs at the same time.

| Change | Gain | Cost | Kept |
|---|---|---|---|
| Timers start 1 ms later, since libuv rounds | 3 to 4 fewer wakeups a step | 1 ms of lateness | Yes |
| Memory BIOs, and one system call for 128 kB instead of three for 16 kB | 4 MiB tensors: 514, 524, 540 to 582, 589, 644 MB/s (`transport_load.py`). Socket errors keep their cause | 98 kB a connection instead of 70. CPU per message and per MB is the same within the noise | Yes |
| `SO_RCVLOWAT` set to the missing part of a TLS record | On 10 Mbit/s links each packet wakes the reader. Wakeups fell from about 100 to 55, and a holder's CPU from 99, 99, 108 to 94, 95, 103 ms | Steps of 0.570, 0.653, 0.715 s instead of 0.507, 0.625, 0.689, and 1.5 to 4.5% longer in six more pairs | No |

I think that the watermark slows steps because Linux then acknowledges every packet, on links that are full in both
directions. I did not confirm that. It may win on a host that is short of CPU: commit `bdc5c67` removed it.
