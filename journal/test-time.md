# The time of `make test`

In a fresh clone on 32 idle cores, `make test` took 34 minutes. The target was 15, with the same tests, limits and seeds.
After the changes below, it took 14.1 minutes beside a replay on four of those cores, in one run: 5.7 for the unit tests and 7.1 for the cluster tests. The Debian packages were already installed.

| Phase | Before | Cause |
|---|---|---|
| Installation | About 3 min | The 35 native sources and the packages' bytecode were compiled on one core |
| Lint and lowest versions | 3.5 min | Most cores were idle |
| Unit tests | 6.7 min | CPU time, and a tail of long simulations |
| Cluster tests, 7 processes | 15.8 min | A test uses 1.1 cores on average |
| Sharded crash phases, 3 processes | 3.6 min | Seven tests had a phase of their own |

All figures below are from a host with other load, which raises CPU times. Those marked *model* replay the measured time of each test
through xdist's scheduling rule.

## Changes

| Change | Its own gain |
|---|---|
| Compile the native sources on up to 8 cores | 102 s to 23 s, one run each. The library is identical |
| `pip install --no-compile`, then `compileall` on all cores | 77 CPU seconds leave the serial path. With the previous change, the installation took 94 s on 8 cores |
| Compile `src` once, since `PYTHONDONTWRITEBYTECODE` may be set | A short command: 0.39 to 0.28 CPU seconds. A fork server: 5.8 to 4.6. One run each |
| No garbage collection during the fork server's imports | 4.6, 5.5 and 5.3 CPU seconds to 4.2, 4.7 and 4.6 |
| `gc.freeze()` after pytest's collection | A full collection took 0.7 s. One test of `check` went from 10.9 to 3.1 CPU seconds, and 1,674 tests of `compute/` from 2,802 to 2,020. Tests of `simulation/` also took 17% less in the second run, so part of that is the host's load |
| Start each process with its share of `test_seeds.py` | *Model*: 339 to 308 s, with a lower bound of 288 |
| Run lint and the lowest versions beside the unit tests | Their idle cores; not measured alone |
| Run the sharded crash phases as parameters, and 6 fault tests beside 9 other cluster tests | *Model*: 16 to 8 min |

## Why two pools

A fault test feeds a step every 0.2 s, which takes about two cores: three coordinators, three etcd members, the workers and the recorder.
With less, its backlog grows, and the wait for the steady state times out. Seven processes on 8 saturated cores failed eight fault tests, seven of them
in that way. Two processes on 8 cores that several other fleets also used failed 6 of 25. Before those runs were pinned, 29 of 29 fault tests
passed on 32 saturated cores, at load averages of up to 140. No test outside `tests/faults` failed in any of these runs.

One pool of 14 runs only fault tests at its end, since the other processes steal them last. That needs 28 of 32 cores.
Separate pools run at most six at once, which is fewer than before. Below 12 cores, the pools run one after the other.

## Rejected

| Option | Reason |
|---|---|
| Stored durations, longest first | *Model*: 30 to 60 s less in the cluster phase, for a list that goes stale |
| Unit tests beside cluster tests | They would saturate the cores that fault tests need |
| Unset `PYTHONDONTWRITEBYTECODE` | It saves 13 s of collection in one phase, but a model file that is rewritten within a second could load stale bytecode |
| Delete each passing test's directory | The next test would get the same path, which import caches remember |

## Wrong guesses

- Cluster tests were thought to mostly wait. They used about as many CPU seconds as they took.
- There were no fixed sleeps in the testbed to remove. Of a fault test of 25 s, the faults took 10, the start 8, and the export and replay 7.
  The start and the replay each import PyTorch, for 3.5 s.

## Races between concurrent tests

Test servers took a port from `bind(0)`, released it, and bound it seconds later or after a restart. Another test could get it meanwhile.
No such failure was seen, but more processes make it likelier. `reserve_port` takes ports below the ephemeral range, from blocks that one process locks.

A pytest run that ends deletes the directories of all but the last three runs. The unit tests leave 4.5 GB, whose deletion took 61 s.
So the cluster phase deletes none.
