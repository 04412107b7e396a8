# Slow servers

## Problem

On 240 machines, the reference job needed a median of 2.8 s for 2,560 tokens. In two traced steps, two thirds of the critical path
were on one server, whose stage had nine faster holders. A holder kept its leading slot for at least 10 s, and with eight holders
until it needed three times the median plus 0.25 s. Streams raced, but a replica waited 0.25 s for each late piece or sum.

## Reproducing it

`python -m benchmarks.slow_servers` runs the production machines in the simulator, with the median server's measured call times
and full-size payloads on 1 Gbps links with 10 ms round trips. Speeds come from a file of measured times, or from a fit to it:

| A shard's time, in medians | 1% | 10% | 25% | 75% | 90% | 95% | 99% | Correlation with the next two steps |
|---|---|---|---|---|---|---|---|---|
| Measured, 227 servers and three steps | 0.61 | 0.75 | 0.86 | 1.25 | 1.60 | 2.00 | 3.35 | 0.86, 0.79 |
| Fitted | 0.58 | 0.72 | 0.84 | 1.21 | 1.58 | 2.13 | 3.18 | 0.84, 0.79 |

Three steps say nothing about long episodes, so their lengths, from 1 to 180 s, are an assumption. A first fit had all load in
episodes, and its correlations were 0.70 and 0.63.

With the measured times, the old code's median step took 1.78, 2.71 and 1.71 s on three seeds, and the longest 3.4 s. So only one
seed gives the real run's 2.8 s. The simulation has no reclaim here, no checkpoints, and no slow event loops. Probably for the last
reason, it has 1 to 10 source switches a step, where the real run had 38.

## Decisions

**Pieces and sums race by offers.** A source still pushes its parts to its own replica. The other computations offer theirs once they
have all of a shard's pieces, or all their sums. The receiver then polls its source, whose answer follows all that it has sent, and
takes from the offer only what the source lacks. The poll's round trip is the only delay, so no timer is needed. Options on paper:

| Option | Why not |
|---|---|
| Both sources push everything, as with streams | 35 MB more a holder and step, or 0.28 s of its link |
| Pull each part from its first announcer | Two round trips more in every step, and the fastest holder sends up to 100 MB |
| Offer each part as it appears | The later replica then shares the link of the earlier one, which delays the first result |

Moving a part on the offer alone, without the poll, sent 7% of the parts twice in a close race at 400 Mbps. With the poll, none.

No commit rule changed. What is new is that both reducers can add the same wrong piece, and so agree on a wrong sum. The leader
already compares a sum's input digest with the pieces that two servers computed. Without that comparison, the simulator commits a
wrong step.

**One estimate of speed.** A holder averages its calls with a half-life of one step, for one microbatch, for a shard's pieces and for
the update. It adds four round trips to its stage's median member, and the queue that most senders' payloads meet, beyond 0.25 s.
After each commit, the leader puts the fastest holders into the first slots. It leaves a leading holder out if a second shard on
another is 15% faster. Holders without a leading shard still compute one, so their estimates stay current.

**Two members share their round trip.** Each probes at its step's start. For the later of two replicas, that is when streams fill both links, so it
measured 0.8 s for a link of 3 ms, lost its shard, and steps on saturated links took 7 s instead of 2.2. The shortest of all polls did not help, nor did the
sum of the shortest one-way times, since both ends had a queue. Each poll now carries its sender's measurement, and the shorter one counts.
The estimate for a second shard at first [omitted its load on the link](saturated-links.md#a-second-shard-on-a-full-link).

**Fast servers are shared among the stages.** A server is slow if its median over one to five minutes is twice the time of the
slowest stage's fastest holder. A stage that has fewer fast members than its share, and than commits wait for, takes a fast spare or a member
of a stage with more. It gives up a slow one. A leader takes each server from a stage for its speed at most once, so the moves end.

**A source that races is not probed.** The second sender covers a broken link, so a late answer could only cause a useless switch.
Its gain is not measured, since the simulator has no late answers of that kind.

## Measured

All in virtual time, where a seed's figures repeat exactly. 2,560 tokens, four shards, a backlog, no `update_delay`.

| Mean step, s, by seed | Before | Speed estimate only | And races | Without the race for a reducer's own pieces |
|---|---|---|---|---|
| 6 stages of 10, fitted | 1.50, 1.40, 1.82, 1.51 | 1.34, 1.23, 1.48, 1.37 | 1.30, 1.22, 1.44, 1.34 | 1.29, 1.22, 1.46, 1.35 |
| 24 stages of 10, fitted | 2.06, 1.82, 2.06 | | 1.80, 1.66, 1.92 | |
| 24 stages of 10, measured times | 1.90, 2.75, 1.86 | | 1.67, 1.90, 1.68 | |

I had expected the races to gain most. They gain 1 to 3%, and that for a reducer's own pieces gains nothing that these runs show.

One server of 4 equal stages changes, in one run each. The mean of steps 9 to 16 after the change, and in brackets the longest step:

| | 10 holders, before | After | 8 holders, before | After |
|---|---|---|---|---|
| Switched off | 1.04 (1.24) | 1.04 (1.24) | 1.06 (1.47) | 1.07 (1.47) |
| A third of the CPU | 0.93 (2.33), and 1.62 over all 16 | 1.04 (2.33), and 1.14 | 2.33 (2.33) | 1.08 (2.33) |
| A tenth of the link rate | 1.04 (3.71) | 1.04 (3.55) | 1.06 (4.82) | 1.06 (4.82) |
| 100 ms round trips | 1.04 (1.13) | 1.04 (1.13) | 1.04 (1.13) | 1.04 (1.13) |

With one zone of five at 100 ms and a batch every 4 s, six stages had a latency of 1.86 s before and 1.32 s after, as with that zone
switched off. In six stages with 80 microbatches, a crash or a freeze of a leading holder added 0.09 s to one step with ten holders.
With eight it added 0.59 s, which is one shard's time.

With 13 of 40 servers three times slower, `data_parallel_size = "auto"` and 8,192 tokens, a step settled at 2.36 s after two copies,
in one run. Equal servers take 1.71 s, which is 2.18 s at that capacity, so the ratio is 1.08.

| Cost | Before | After |
|---|---|---|
| Gradient traffic of a holder, MB a step, 6 stages | 28.7 to 31.5 | 28.5 to 35.1 |
| The same, 24 stages | 31.2 to 31.6 | 30.5 to 32.0 |
| Replaced gradient sources a step, 24 stages | 6.4 to 11.8 | 0.5 to 0.9 |
| Source switches a step | 1.3 to 4.5 | 1.8 to 3.5 |
| Copies in ten minutes, in three fleets of 4 stages with fitted speeds | | 1, 0 and 0 |

A holder keeps no further payloads. It sends one poll to each member in a step, and at most two offers to each reducer. The latency of
a commit on equal servers is unchanged in the table above.

Real processes ran only on a host with a load of 50 to 125 on 32 cores, so their times show little. With one of 32 servers three
times slower, a step took 1.58 s, and 1.60 s with it switched off. Of twelve holders at 100 ms, eleven got their stage's last slot,
and the twelfth the one before it.

## What stands in the way

On 24 stages, the slowest leading holder of a step still needs 2.0 to 2.2 medians with the measured times, and 2.6 to 2.9 with the
fitted ones, against a target of 1.6. These are each step's own times, with its bursts, and the runs end before the first server moves.
In the fit, about three episodes start in every second somewhere in the fleet. The step in which one starts, and the next, have their
assignments already, and their commits wait for the second result. Two things would help, and neither is built: third
sources that also add sums, so that any two of three confirm a shard, and a second uncommitted step, which costs 1 GB.

Jobs with one shard still order their holders by the median busy time, every 10 s. The 60 s for which a holder that hung is avoided,
and the search for holders that delay every commit, remain too: they cover faults and slow disks, which the estimate does not see.

## What failed

- Taking the holder count with the lowest estimate dropped four of eight holders for one slow one, since two shards on every holder
  had the same estimate as two on one. A step took 1.40 s instead of 1.05 s. A lower count must now gain 15% over the last.
- A link's queue as the range of its payloads' delays hid half of it, since the second sender's whole burst is late. The holder then
  got its shard back every few steps. The poll at the start of a step now gives each sender's idle delay.
- A stage that had given up a slow holder took it back, since a spare with that stage's files ranked first. The server moved 20 times
  a second. A stage that lacks fast members now prefers a fast spare.
- Measuring against the second fastest holder found no slow server in a stage with one fast holder.
- Measuring against the own stage's fastest holder never ended the moves. One holder that was three times faster made the rest of its
  stage slow, and each of them became fast again in the next stage. Twelve servers made 108 copies in 20 minutes, for no gain. With one base
  for all stages they make none. A stage with over twice the others' work still sets that base itself, hence the limit of one move.
  The cost is that a stage with little work keeps its slow holders until they need twice the base.
- A full stage kept only one learner, but added one for each fast member that it lacked. With two fast spares, the second was added and
  cancelled 40 times a second until the first had its copy. The stage now keeps as many as it lacks.
