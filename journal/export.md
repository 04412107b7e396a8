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

## Figures

`benchmarks/export.py`, without training, on a 32-core machine whose load average was 16 to 100. The bound is
the sources' wire time, which exceeded the disk's time in every case, so no disk-bound case was measured.

| Stages x state, sources per stage, link | Bound | Time over the bound | Client's peak memory |
|---|---|---|---|
| 4 x 15 MB, 2, 10 Mbit/s | 6.3 s | 1.04, 1.03 | 71 MB |
| 4 x 100 MB, 1, 100 Mbit/s | 8.4 s | 1.03, 1.02 | 63 MB |
| 1 x 1.5 GB, 1, 1 Gbit/s, to tmpfs | 12.6 s | 1.06, 1.07, 1.07 | 61 MB |
| 4 x 400 MB, 2, 1 Gbit/s | 1.7 s | 1.77, 1.34, 1.95 | 98 MB |
| 24 x 8 MB, 1, 10 Mbit/s, to tmpfs | 6.7 s | 1.35 | 96 MB |
| 24 x 15 MB, 2, 10 Mbit/s | 6.3 s | 1.44 at the lowest load, otherwise 2.3 to 2.7 | 160 MB |

The last three miss the target of 1.25. In each, the client's one event loop is the limit.

- Eight 1 Gbit/s sources exceed the 0.7 GB/s that one core decrypts. A client with a faster link and disk
  than that would need several processes.
- With 48 slow sources the client spends 12 s of CPU, half of it in the kernel. I guessed that the 88,000
  reads of 4 KiB were the cause, but 16 KiB reads saved only a fifth of the CPU and a tenth of the time. The
  next guess, untested, is that each TLS record arrives in several packets and each packet wakes the loop.
