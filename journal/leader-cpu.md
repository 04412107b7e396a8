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
- **Fewer heartbeats in large fleets** would save the most, but the 0.25 s failure detection depends on their period.

Drains, and the real transport's cost for each heartbeat, are not in this profile. `python -m benchmarks.reference --scale 100`
measures the whole leader on separate machines.
