# Comparing with torchrun, torchft and PyTorch's pipeline

## Problem

A stall figure means little without the usual tools on the same model and links. Their results depend on
settings, so `benchmarks/peers/fleet_changes.py` decides each doubt in their favor.
[The figures](measurements-summary.md#fleet-changes-in-other-systems) are with the other measurements.

## Bound

A stage is 14.8 MB, which is 12.4 s on a 10 Mbit/s link with headers. A system that copies it while training
waits cannot do better. livestage with two holders is such a system after a crash, because P1 needs a second
copy before the next commit: it measured 13.8 to 14.1 s. With three holders the copy is off the critical path.

## What the peers were given

| Peer | Choice | Effect |
|---|---|---|
| torchrun | A checkpoint after every step, written at no network cost | It loses at most the step in progress |
| | Only a stage that another host wrote crosses the link | One transfer time, in parallel on all hosts that need one |
| | A spare agent on the wait list; keep-alive 1 s with 3 attempts; gloo timeout 2 s | SIGSTOP costs about 2 s more than SIGKILL |
| torchft | The spare pipeline has already imported PyTorch and built its model | No start-up time |
| | A planned leave happens between two steps | No collective fails |
| | A fault hits all ranks of one pipeline | No failure detection inside the pipeline |
| | The spare joins two steps after the recovery | The two delays are in separate gaps |

Each peer process has its address as its host name, in its own UTS namespace, because both advertise the host
name. torchft's undisturbed step is 6.3 s, of which 6 s is the all-reduce of 4.9 MB over three pipelines.

## Wrong guess: a short join timeout helps torchft

The first runs had `--join_timeout_ms=1000`, and the spare did not join. The suspect was the collective timeout,
since the copy takes longer than 7 s. Longest gap after SIGSTOP, one run each on a loaded host:

| Collective timeout | 7 s | 13 s | 14 s | 16 s | 17 s | 20 s |
|---|---|---|---|---|---|---|
| Result | no join in 180 s | 88 s | no join in 180 s | 113 s | 25 s | 89 s |

The logs showed another cause. The spare had waited longer than the join timeout, so it formed a quorum with the
first pipeline that arrived. That left the other one a step behind, and the pipelines healed each other in turn,
at 22 s a step. With the default join timeout of 60 s and a heartbeat timeout of 1 s, which alone excludes a dead
pipeline, a 7 s collective timeout gave 20.3 to 20.9 s in eight of nine trials. The ninth, a SIGKILL, did not finish
two steps within 180 s. Its logs were not kept, so the cause is unknown and may be in the benchmark.

Collective timeouts above 7 s were not repeated with the corrected join timeout. One above the copy time could
shorten the join to about 17 s, and would lengthen the gap after SIGSTOP.

## The pipeline peer at its best

The first comparison of step times used PyTorch's default, MKL in float32. Two stages of width 2,624 with 256 tokens, one core
each on a loaded Zen 5 host, one step per setting:

| Precision, with zero-bubble and 64 tokens a microbatch | MKL | oneDNN | Autocast | bfloat16 modules |
|---|---|---|---|---|
| Step, s | 3.10 | 1.54 | 1.44 | 1.16 |

Autocast converts every microbatch's weight gradients to float32 and sends float32 tensors. bfloat16 modules do neither, so
the separate machines ran those. The peer also keeps freed memory, and runs four all-reduce rings at once. Neither was measured alone.

| Stages x pipelines, tokens | Zero-bubble: tokens a microbatch, seconds | GPipe |
|---|---|---|
| 24 x 1, 2,048 | 64: 5.93 | 64: 8.14; 32: 9.49 |
| 24 x 1, 384 | | 16: 4.21 |
| 4 x 8, 8,192 | 128: 7.41 | 128: 7.46; 256: 13.7 |

The all-reduce took at least 3.6 s, against a wire time of 2.3 s. The 13.7 s is unexplained: its warm-up step took 6.9 s. The time
limit ended the run before zero-bubble with other microbatch sizes, 1F1B, oneDNN and autocast, so the peer may have a faster setting.
The targets of 3 and 6 times were set when the peer's only figure was 124 tokens a second, with autocast.

torchft runs as a data-parallel peer, with the same losses. On 2 x 8 machines with 12,288 tokens, it took 9.64 s a step against 9.55 s.
Its one ring needed at least 5.9 s for the all-reduce, and the four rings 4.6 s.
