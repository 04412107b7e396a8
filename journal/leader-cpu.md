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

## Work that follows change

**Problem.** At 240 synthetic holders the leader needed 0.37 to 0.49 cores. Of its samples in callbacks, 45% were in reading heartbeats, a quarter in ticks, and 6 to 8% each in views
and membership passes. With a fifth of a core it committed nothing, because its lease waited in the same queue as the heartbeats.

| Change | What it does |
|---|---|
| View deltas | A stage's members share one encoded delta of the changed fields: 316 bytes instead of 859 in a simulated job with ten holders a stage and short names. It is generic, so a new field needs no code. A worker that missed one says so, since fast steps would otherwise postpone the repeat forever |
| Scheduled reads | Workers' sockets have their own `epoll`, read in rounds up to 10 ms apart and in turns of 2 ms. The age of the unread data extends every worker's timeout |
| Repeated messages | An equal envelope is not decoded again, and an equal heartbeat counts only for liveness for up to 0.5 s. Ignoring it is a message loss, which the protocol allows |
| Reviews | The per-tick work over all workers runs after a change of liveness, of the membership or of a reported fault, and otherwise every 2 ms for each worker, up to 0.5 s. A field that the list forgets is thus late, and never stale. Steady passes are 10 ms for each worker apart, up to 5 s |
| Membership delta | One more key, folded into the base when it exceeds the square root of its size. Its effect on time was not measured |
| Heartbeats every 0.2 s above 120 holders | Was above 320. A crash is marked after 0.25 s on average instead of 0.2 s |

`benchmarks/leader_load.py --stages 24`, alternating, on four virtual cores of a host with a load average of 70 to 85 on 32. Other processes took
about half of those cores, so the overheads are mostly waiting for a CPU.

| Version | The leader's cores | A follower's | Median overhead | The longest | With a crash of the leader |
|---|---|---|---|---|---|
| Before | 0.43, 0.28, 0.27 | 0.08, 0.05, 0.05 | 0.38, 0.18, 0.19 | 0.64, 0.47, 0.27 | 1.47, 0.98, 0.99 |
| All changes | 0.26, 0.21, 0.18 | 0.10, 0.08, 0.07 | 0.27, 0.21, 0.13 | 0.35, 0.23, 0.24 | 1.23, 1.23, 1.03 |

One run each, in sequence: 0.37 cores before, 0.32 with the first three changes, 0.26 with the reviews and the membership delta, and 0.21 with the longer heartbeat interval.
**Followers became dearer,** by about 0.025 cores. The scheduler's own frames are 15% of a follower's profile, and it has too few messages for batches.

**Overload.** 240 workers, with 0 to 4 busy loops on each coordinator's core. The three etcd members and all workers shared one further core, and the host's other load
kept the leader below its nominal share, which is a fifth of a core at the end.

| Run | Mean commit interval in s, for a batch every 2 s | The leader's cores | Elections |
|---|---|---|---|
| 1 | 2.00, 2.00, 2.03, 2.08, 2.53 | 0.23, 0.19, 0.14, 0.10, 0.09 | None |
| 2 | 2.01, 1.99, 2.90, 5.72, 15.94 | 0.22, 0.18, 0.13, 0.08, 0.05 | Two, at 0.08 cores |

So below about a tenth of a core, leaders can still change. Whether the coordinators' CPU or the starved etcd caused those elections was not determined.

**Missed.** The targets were 0.1 cores at 240 workers, and 0.2 s of overhead on half a core at 2,000. In one run at 2,000, on the same four cores as its three mock processes,
the leader got 0.58 cores and fell behind, with a median overhead of 11.9 s. In another, with the workers on one saturated core, it used 0.93 cores and committed all 15 due steps
without an election, with 2.5 s of overhead. At 960 workers it needed 0.50 cores, with 0.44 s. No quiet machine was available.
What stands in the way is the cost of one message in Python, with cold caches. A profile by CPU time (`ITIMER_PROF`) at 240 workers had:

| Part | Share |
|---|---|
| `recv`, TLS, framing and dispatch, about 40 µs a message | 28% |
| Handlers of heartbeats and votes | 14% |
| The HTTP API, etcd's client and the event loop | 19% |
| Applied transactions, mostly one `send` of about 55 µs for each view | 10% |
| Ticks | 11% |
| Each worker's periodic witness | 6% |
| Other callbacks, such as drafts and disk completions | 12% |

Halving that needs a native read loop, or holders that aggregate their stage's heartbeats and votes.

**What failed.**

- *A strict priority starved the workers.* Once a tick took longer than its interval, each loop iteration was one tick and 2 ms of reads, and at 960 workers step 1 never committed.
  A turn now lasts as long as the other events did.
- *Reading everything made each round longer than the last.* Workers repeat a vote twice a second, so a saturated leader had no commit for 50 s at 1,300 workers. Repeats within a turn are now skipped.
- *Wrong guess:* I expected the views to matter most. They were 8% of the profile, and the `send` that remains is most of their cost.
- *py-spy without pausing* charged 30 to 45% of the samples to the event loop itself, because short callbacks end before their stack is read.

**Not built.** A thread that renews the lease would also keep a leader whose protocol loop hangs, and the simulator could not run it. One pass over 2,000 workers still blocks
the loop, so the takeover timeout grows by 1 s for each 500 workers instead. A separate liveness message would save only the decoding, which the cache saves without any state on the wire.

**Tests.** `test_view_deltas.py` compares every view of a worker with the leader's, under loss, duplication, reordering and restarts, with three mutations. Small fleets never skip
a review, so 296 seeds also ran with the longest intervals forced, without a violation. `test_large_fleet_intervals.py` keeps four.

## Where the rest goes

Thread CPU time around each part, at 240 workers, with the leader alone on a core of a host with a load average of 20 to 45. The timers add about a tenth.

| Part | Calls a second | µs a call | Cores |
|---|---|---|---|
| `recv`, TLS and framing | 1,345 | 41 | 0.056 |
| The read scheduler's rounds | 81 | 205 | 0.017 |
| Decoding, and the handlers of heartbeats and votes | 1,320 | 27 | 0.036 |
| Views and witnesses, with their `send` | 322 | 61 | 0.020 |
| Ticks, reviews, drafts, commits and the status | | | 0.032 |
| The other coordinators | | | 0.009 |
| etcd's client, the HTTP API and the event loop | | | 0.046 |

Reading the 1,200 heartbeats alone takes half of the target of 0.1 cores, before any handler runs. So it needs fewer heartbeats, which delays the detection of a crash, or a native read loop.

| Change | Result |
|---|---|
| A TLS record with one small frame skips the parser. At most 100 workers a second get a periodic witness. A repeated heartbeat is handled in full once a second, not twice. Three values are no longer recomputed. The testbed's coordinators read the clock without the model's guards, as deployed ones do | 0.215, 0.205 and 0.197 cores before, and 0.199, 0.200 and 0.179 after, alternately. The median overhead was 0.12 to 0.13 s before, and 0.14 to 0.16 s after. Each alone is below the noise |
| Rounds 50 ms apart instead of 10. Not kept | 0.02 cores less in one pair of runs, none in another, and 60 to 90 ms more overhead |
| A fresh process instead of a fork, also with huge pages. Not kept | 0.200 and 0.193 cores, against 0.208 |

At 960 workers the leader needed 0.44 cores, with 0.35 s of overhead. At 2,000, whose mocks shared one saturated core, it used 0.78 cores and committed all 15 due steps without an election, with 2.4 s.
With three mock processes and the coordinators on three cores, 2,000 workers did not reach a healthy start within 120 s.

**A fifth of a core.** With four busy processes on each coordinator's core, ten steps kept their 2 s period without an election, and the leader used 0.18 cores.
**Wrong guess:** the earlier overload runs did not give it a fifth. Their busy processes had their own sessions, so the kernel's autogroups left it 0.08 cores. Such a run now had 4.7 s between commits.
