# The leader's CPU at 1,000 servers

**Problem.** In the simulator, the leader took 2.3 s of CPU for each 2 s step with 96 stages, ten holders a stage and four
shards, against 0.26 s with 24 stages ([shard-quorums.md](shard-quorums.md)). That suggested quadratic work.

## Profile

`cProfile` around the leader's callbacks only, for two undisturbed steps of `benchmarks/simulated_shards.py`.

**The guess was wrong.** The leader made 3,040 function calls for each server and step at 120 servers, and 2,989 at 960.
A second guess, that collections of the whole simulator's heap were charged to the leader, explains at most a part: with the
collector off, a step still took 1.84 s at 960 servers, against 0.14 to 0.21 s at 120. The host's load average was 70 to 95 on
32 cores, and the simulated workers share the leader's caches, so these times do not predict a real leader's.

| Part, at 960 servers | Calls a step | Share of the profiled time |
|---|---|---|
| Heartbeats; a quarter of this verified witnesses | 21,120 | 43% |
| Ticks, without membership passes | 20 | about 28% |
| Membership passes | 7 | 10% |
| Views, with the simulated network | 1,920 | 6% |
| Votes | 1,920 | 4% |

## Changes

Each alone, at 120 servers. The call count has no noise. CPU time is divided by that of the rest of the simulation in the
same three steps, which removes most of the host's noise; two runs each. All variants ended at the same simulated time.

| Change | Calls a server and step | Relative CPU time | CPU ms a step |
|---|---|---|---|
| None | 3,014 | 0.062, 0.061 | 183, 212 |
| Remember verified witnesses until the next transaction. Each older witness cost a keyed digest in every heartbeat | 2,755 | 0.056, 0.054 | 120, 170 |
| Store `is_live`, `is_responsive`, `is_member` and `version` when they change. An invariant checks them | 2,454 | 0.051, 0.057 | 159, 183 |
| Return early for stages without a slow call, a deadline or a former member | 2,786 | 0.058, 0.058 | 166, 197 |
| All three | 2,046 | 0.048, 0.049 | 148, 180 |

## Not built

- **Rebuilding a stage's view and layout only after a change** could save at most 12%. Heartbeats carry counters, so a change
  would have to be defined by a list of the fields that views read, and a forgotten field would give stale views.

Drains, and the real transport's cost for each heartbeat, are not in this profile. `python -m benchmarks.reference --scale 100`
measures the whole leader on separate machines.

## With real coordinators

`benchmarks/leader_load.py`: 96 stages of ten synthetic holders, four shards, a batch every 2 s, and votes 1.2 s after the view. Three
runs each on Zen 3, beside other benchmarks. The first two rows alternated. The third ran later, on a more contended host.

| Version | The leader's cores | Median step less 1.2 s | The longest | With a crash of the leader |
|---|---|---|---|---|
| `39708c3` | 0.97, 0.94, 0.89 | 1.10, 0.74, 0.53 | 1.64, 1.66, 0.66 | 2.61, 4.49, 1.46 |
| Six local changes | 0.83, 0.93, 0.88 | 0.31, 1.43, 0.53 | 0.41, 3.98, 1.08 | 1.32, 2.72, 1.43 |
| Those, and a heartbeat every 0.3 s | 0.66, 0.66, 0.65 | 0.56, 0.80, 0.41 | 0.69, 1.15, 0.50 | 1.37, 1.48, 1.44 |

The six were not measured one by one, and together are within the noise: no heartbeat for a periodic witness, cached tallies, a cached
membership, fewer garbage collections, and view repeats and idle passes spaced by the fleet's size.

**Wrong guess.** I expected the sharded votes to matter. In py-spy, reading and handling messages took 51%, of which transport was over half,
ticks 10% and views 7%. Votes were not among the top 40 frames. A commit record has 24,103 bytes, which is 1 GB a day.

So the number of heartbeats is what counts. Their interval now follows the job's holder count, which delays the detection of a crash by
up to 0.2 s in the largest jobs. Unchanged heartbeats between steps are skipped too. That cut the leader's wakeups in
`planned_changes` from 605 to 662 a step to 377 to 425. The simulated mass crash stalled 0.14 to 0.57 s in eight seeds, both before and after.

**Wrong guess.** The leader first subtracted the expected interval from each gap, which hid real delays. Heartbeats now count their
skipped ticks.

The new timing made `test_saturated_links` fail, and 9 of 40 seeds already failed before it. In step 1 no delay has been measured, so false marks
and probe timeouts duplicated streams, from which the job did not recover. Not marking holders in step 1 left 11 of 40 seeds. Keeping a marked source
that still delivers left 10 of the 15 worst. Neither marking nor switching on probes in step 1, while measuring the answers' delays, left none
of those 15, and none of 40 new seeds.
