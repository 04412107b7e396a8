# Export: one step from a moving pipeline

## Choosing the step

**Problem.** A holder keeps only its newest verified version, and a snapshot needs the same one from all stages.

| Option | Verdict |
|---|---|
| The leader pauses commits until all stages have pinned | Not built: it stalls training, and must survive a leader change |
| Always pin a step ahead of the head | Not built: it never completes on an idle, paused or degraded job |
| Ask for the head; after a miss ask for 1, 2, 4 ... steps ahead; return to a head that is unchanged for 1 s | Chosen. The leader keeps no state for an export |

Tests cover step periods of 10 ms to 2 s, and a head that stops short of the chosen step. Each descriptor is
checked against the commit record and each chunk against its descriptor, so the choice affects only progress.
Pins are renewed on all stages, also on those that have finished or wait for another stage. A stage that
loses all its pins restarts the export, at most five times. Removing the descriptor check, the renewal or the
disk backpressure each makes a test fail.

## Writing the file

Staging the images on disk and then converting them would write every byte twice. The sink instead downloads
the end of each image, which lists its tensors, allocates the file, and writes each chunk at its final offset.
A weights-only export requests only the chunks that hold weights. At most 64 MiB wait for the disk: beyond
that, responses stay unprocessed and so cause no new requests.

## One event loop was the limit

**Problem.** With 1 to 4 stages an export took 1.02 to 1.07 times its link bound, but with 8 to 48 sources 1.3 to 2.7.

**Half of the gap was the benchmark's bound.** It counted both holders' links, but an export reads one holder per stage,
to keep its queues off the replica that commits wait for (`source-switching.md`). 24 x 15 MB at 10 Mbit/s took 13.6 and
13.8 s, which is 1.09 times one link's time and 2.2 times that of two. The benchmark now counts one link.

**The rest was CPU.** With eight 1 Gbit/s sources the client used 2.1 ns per byte: 43% in the kernel, 24% in AES-GCM,
18% in Python. No single part is large enough, and threads would take the GIL once per 16 KiB record. So up to 8
processes each download, check and write some of the stages.

- The exporter keeps the pins, the choice of the step and the trailers. A holder serves a pinned version to any reader,
  so the processes need no lease, and the protocol is unchanged.
- P3: a process may still be writing when the export restarts at another step. Each attempt therefore has its own file.
  `finish` checks that the bytes written add up to the file's size.
- A process writes on its loop's thread, which is its backpressure. Unlike in the main process, a disk that accepts
  nothing for the whole `timeout_s` fails the export. So does a killed process. The older file stays in both cases.
- A process takes about 0.3 s to start, so a job under 128 MiB, or with one stage, uses none.

Each change alone, on 8 x 200 MB at 1 Gbit/s, with a link bound of 1.67 s. The sources, the shaped network and the client
shared 4 cores of a 32-core virtual machine whose load average was 15 to 40.

| Change | Before, s | After, s | Verdict |
|---|---|---|---|
| 4 download processes | 3.69, 3.71, 3.86 | 2.52, 2.73, 2.78 | Kept. The client's CPU time rises from 4.7 to 6.8 s |
| Start writeback every 4 MiB of a stage, not 32 | 2.49, 2.73, 2.76 | 2.23, 2.27, 2.56 | Kept |
| `sync_file_range` in place of `posix_fadvise` | 2.23, 2.27, 2.56 | 2.18, 2.35, 3.05 | No gain |
| At most one loop iteration per 2 ms | 2.49, 2.73, 2.76 | 2.61, 2.65, 2.65 | No gain. At 10 Mbit/s it saved 14% of the CPU and no time, so wake-ups per packet were a wrong guess |
| Keep freed buffers in the heap (8 x 300 MB) | 3.65 | 3.77, 3.90 | No gain shown, although page faults and `brk` were 19% of a process's profile. Kept, as one call that workers also make |

An earlier wrong guess was the 4 KiB reads on slow links: 16 KiB reads saved a fifth of the CPU and a tenth of the time.

## Figures

`benchmarks/export.py`, without training, on the same 4 cores.

| Stages x state, link | Link bound | Time over the bound | Main process's peak memory |
|---|---|---|---|
| 4 x 3 MB, 10 Mbit/s | 2.5 s | 1.04, 1.05, 1.05 | 68 MB |
| 1 x 500 MB, 1 Gbit/s | 4.2 s | 1.01, 1.01, 1.01 | 66 MB |
| 24 x 15 MB, 10 Mbit/s | 12.6 s | 1.14, 1.14, 1.15 | 118 MB |
| 8 x 400 MB, 1 Gbit/s | 3.4 s | 1.54, 1.65, 1.68 | 75 MB |
| 24 x 100 MB, 200 Mbit/s | 4.2 s | 1.62, 1.92, 1.98, 2.11 | 123 MB |

The whole `livestage export --full-state` command, against an idle local cluster with 2 x 100 MB on 100 Mbit/s, took 8.73,
8.74 and 8.76 s, which is 1.09 times the link bound.

The table's last two rows miss the target of 1.25. In the fourth row one loop took 8.3 to 9.9 s and the processes 5.2 to 5.6 s. There,
bare TLS sockets alone need 2.8 s of all 4 cores. A client with cores of its own was not measured.

In the third row the processes gain nothing: one loop took 13.7 s and 15 s of CPU at a lower load, and they take 14.3 s
and 25 s. The client does not know the link rates in advance, so it pays this.

These cores cannot receive as fast as the disk writes (1 to 2.6 GB/s), so no whole export was disk-bound.
`python -m benchmarks.export_disk` times the write path alone against a direct write: 0.62, 0.92 and 1.02 times its
1.1 to 1.7 s. With writeback every 32 MiB, while the direct write took 0.6 to 0.7 s, it was 1.24, 1.26 and 1.41.
