# User code in an executor process

## Problem

The model ran on a thread of the worker. A batch that got it killed for memory killed every holder of its stage, again
after each restart, and a thread that hangs cannot be stopped. Parameters alias the verified image, so a stray write
damaged the state that the worker would roll back to.

All figures are from a 32-core virtual machine with a load average of 12 to 49. It returns free pages to its host, so
the first write to new memory is slow. Differences under 20% between separate runs are noise.

## Processes

| Option | Result |
|---|---|
| Start a new interpreter for each executor | Not built: the imports take 2.8 to 3.2 s, at each retry and each new stage |
| Fork executors from a template that has imported PyTorch and the model (chosen) | A replacement with its `load` takes 48 to 67 ms at 15 MB, and 1.2 s at 1.5 GB |
| A template without the model's imports | Not built: it would fork no user thread away, but each executor would read whatever code is on the disk by then |

The worker forks the first template before it has a thread, so the testbed's workers need no other path to share their
fork server's PyTorch. A testbed worker at scale 1:100 takes 86 MB (proportional set size), and took 76. A template that
dies is replaced by a new interpreter, which repeats the fingerprint check. Importing without garbage collection takes 2.2 to 2.5 s.

`interrupt` only shuts down the channel's socket. That ends the running call whatever state the children are in, and
the template, which alone knows that the process id is still the executor's, does the killing.

## Calls

Microseconds of wall time / CPU time for a round trip with a payload each way, in two runs:

| Payload, bytes | 32 | 170,000 | 700,000 | 4,000,000 |
|---|---|---|---|---|
| Through a stream socket | 225/137, 181/116 | 186/163, 113/120 | 636/600, 279/377 | 4110/4425, 1633/2574 |
| Shared buffer and a socket (chosen) | 135/89, 78/59 | 218/152, 82/67 | 478/330, 164/152 | 1300/1127, 851/816 |
| Shared buffer and pipes | 144/83, 134/79 | 246/143, 181/111 | 365/244, 284/193 | 1237/1095, 1132/996 |
| Shared buffer and eventfds | 203/119, 128/76 | 239/132, 259/160 | 386/242, 306/208 | 1214/1026, 1231/1137 |

The wake-up is the cost, and its mechanism does not matter. Only a socket also carries an image's file. A payload is
copied into the buffer and out of it. A ring without copies was not built: the worker keeps payloads for several steps,
and 4 MB cost 0.5 ms of copies against 32 ms on a 1 Gbps link.

A whole step of eight microbatches is 19 calls. Medians in ms, three runs each:

| Form | Step at 15 MB | Step at 1.5 GB | CPU of a holder's step, 30 servers at 1:100 |
|---|---|---|---|
| Model on the lane thread, as before | 30, 30, 27 | 683, 666, 741 | 93, 83, 93 |
| Process, called from the lane thread (chosen) | 37, 39, 36 | 736, 680, 740 | 99, 90, 100 |
| Process, called from the event loop | 29, 32, 30 | 662, 662, 685 | 91, 86, 89 |

`benchmarks/executor_process.py` gives the first two columns; the third has the means of a scenario. The last form blocks the loop,
so it is only a bound on a non-blocking interface: that would save 0.4 ms a call, or 8% of a small holder's CPU time.

**Wrong guess.** From the first table I expected 2 ms a step. With a model on the other end a call costs four times the bare round trip.

## Images

Each image is a memory file. Its descriptor goes with the reply to `apply` or with the request to `load`, and the worker
lists the images that it has dropped in its next request. The pool, and so the bound of three images, stayed where it was.

Shared memory has no huge pages by default. Milliseconds per GiB:

| Memory | First write | Read-only and back | First write through a second mapping | Free |
|---|---|---|---|---|
| Private huge pages, as before | 84 to 3,800 | 0.4 | | 6 to 8 |
| Shared small pages | 940 to 1,200 | 50 to 95 | 510 to 580 | 350 to 450 |
| The same after `fallocate` or `MADV_POPULATE_WRITE` | 900 to 1,110 | 54 to 101 | 470 to 560 | 340 to 430 |
| `MADV_COLLAPSE` for each 2 MiB | 1,400 to 6,200 | 0.2 | 33 to 47 | 6 to 8 |
| `MADV_COLLAPSE` in one call | 165 to 4,200 | | | |

The high figures are for pages that the host had taken back. `MADV_COLLAPSE` (Linux 6.1) gives huge pages whatever
`shmem_enabled` says, short of `deny`. It first looked useless, because each call has a fixed cost of about 2 ms. The prefault thread
collapses 32 MiB at a time. Where that fails it reads the range instead, and the second row applies.

Neither changes any byte. So writers no longer claim ranges from the thread, and images need no donation.

## Restart of a whole fleet at 1.5 GB

`benchmarks/fleet_restart.py`, one series after another:

| Version | Checkpoint read, s | Restart, s |
|---|---|---|
| 0.1 | 3.5 to 9.0 | 16.5, 23.8, 18.8, 24.9, 25.9 |
| Executor process, and the checkpoint read with `O_DIRECT` into its image | 0.6 to 0.8 | 13.5, 18.4, 20.5, 19.8, 17.6 |
| The same, with the worker started before the fingerprint check ends (not kept) | 0.7 to 1.0 | 10.1, 18.8, 17.8, 17.6, 16.4 |
| The second, with `MAX_REPLAY_S` of 8 instead of 14 | 0.6 to 0.9 | 12.9, 12.7, 12.7, 12.4, 13.5 |

The commits just before and after the change, run at the same time under a load of 49, gave 25.0, 22.4, 23.0, 17.7 and
15.8, 20.0, 21.1, 23.1. The restart gains less than the read, because building the module and prefaulting the other two
images used to overlap the read.

**Wrong guess.** Overlapping PyTorch's import with the election and the read looked like 4 s. Only the read can be hidden,
and a server would join before it knows whether it must refuse the job. The replay is two thirds of a restart, and only
more frequent checkpoints shorten it: the last row wrote one every 5 steps instead of every 12.
