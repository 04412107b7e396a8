# Progress clocks

## Problem

Several outages had one shape: a role showed signs of life, made no progress, and no timer escalated any further.

| Role | Sign of life | What never happened |
|---|---|---|
| A leader that lost its large packets | Small heartbeats and polls | A takeover |
| An overloaded leader | None for 1 s, again and again | A longer timeout. 240 workers and a quarter of a core caused 33 elections, and no commit for 50 s |
| An executor that hung twice on every holder | The worker's heartbeats | A third attempt |
| A worker whose build failed once | Its heartbeats | A second attempt |
| A leader whose only worker had a hung disk | Its lease | An end to the resignations, each of which left the job without a leader |

The rule is now the same for each: only the role's own progress resets its timeout, each expiry doubles it, and no state is final.
`protocol/progress_clock.py` has that for the leader, the watchdog and refusals. The election measures another process, so it has its own few lines.

## A leader

`Handover` and `Node` had five timers for three obstacles: no witness, an unreachable API, and too few workers. Two of them allowed one resignation in 30 s. One clock now times
whichever obstacle lasts. Its timeout doubles with each resignation, until the coordinator has led for 10 s without an obstacle.

**Wrong guess.** That timeout first ended at 60 s, like a refusal's, and the factor of the elections multiplies it. When each new leader was cut from the workers in turn,
commits stopped for up to 50 s in the simulator, and for 25 s on real processes. It now ends at 15 s, and the simulator's longest stop is 17 s.

A wait for a witness is no obstacle if every worker reports that it is writing that witness, since a successor would wait for the same disks.

## Elections

| Option | Verdict |
|---|---|
| A longer fixed timeout | Slows every real failover. Not built |
| Longer timeouts for peers and for the lease's claim | The revocation lease relies on both. Not built |
| Renew the lease on another thread | Keeps a leader whose event loop has hung. Not built |
| Scale only the takeover timeout, and count the leader's writes as activity (chosen) | Changes no bound but that of the failover |

The factor doubles, up to 8, when a leader is replaced without resigning, or is heard after more than three quarters of the timeout. It halves after 25 s in which half of it would
have sufficed. The leader's own timeouts for resigning have the same factor.

A slow leader often cannot claim its lease: by the time that it reads its peers' heartbeats, they say that they no longer hear it. Its copy's position still advances, and a leader without a majority can advance it only once.

In the simulator, whoever leads runs for 0.3 s between pauses. One run of 120 s each, with 60 steps due:

| Pause | Before: elections, commits, longest gap | After |
|---|---|---|
| 1.5 s | 100, 36, 19 s | 1, 60, 3.5 s |
| 3 s | The same, since each pause ends with a takeover | 2, 19, 26 s |
| 5 s | The same | 3, 24, 18 s |

So a leader that runs a tenth of the time commits less than a series of new ones did here. That model charges nothing for the start of a term.

**What failed.** At first every higher term doubled the factor, also a job's first and that of another history. `history choose` then timed out before the takeover.

### On real processes

240 mock workers and etcd shared one core. Each coordinator shared another with up to four busy processes, on a host with other load. The leader needs 0.22 cores. One run each gives the mean time between commits, with a batch every 2 s:

| | A third of a core | A quarter | A fifth | Elections | Store errors |
|---|---|---|---|---|---|
| The backoff | 2.0 s | 4.9 s | No commit in 24 s | 6 | 19 changes |
| And store timeouts that skip the loop's own delays (chosen) | 2.0 s | 4.2 s | 15.7 s | 2 | None |
| And only the last of a connection's queued heartbeats is handled | 3.9 s | 4.2 s | No commit in 48 s | 5 | None |

A late event loop had expired its own requests to etcd, and then discarded the endpoint, whose next probe needed even more iterations. The second row also had the
member prober's timeouts changed, which was undone because `safe-to-stop` relies on their real duration. Skipping heartbeats showed no gain, and was not kept; the runs are too noisy to rank the last two rows.

**Still open.** Below the CPU time that its heartbeats need, a leader's backlog grows without a bound, so no timeout is long enough. That needs cheaper heartbeats.

**Cost.** A second crash of a leader within 25 s of the first is noticed after 2 s instead of 1 s.

## Large packets

Counting timeouts of uploads would also replace a leader with a slow link. So the liveness checks fill a packet instead: coordinators' heartbeats, and a client's request for the leader and its response,
have 1,500 bytes of padding. The existing rules for a cut link then apply. That costs 30 kB/s for each of three coordinators, and a little for each transaction.

etcd's messages cannot be padded, and its leader cannot be moved ([the bug](bugs/etcd-leader-loses-large-packets.md)). But the kernel can find the path's MTU without ICMP, so etcd's unit sets `tcp_mtu_probing`.
One run each, in network namespaces, until a write of 3 kB and a commit after the host of etcd's leader began to lose packets:

| Packets lost above | Without the setting | With it |
|---|---|---|
| 1,400 bytes | Over 30 s | 3.5 s |
| 1,000 bytes | Not run | 7.9 s |

**Wrong guess.** My first fault only lowered the MTU of the router's port, and the run without the setting passed in 5 s. The router had sent ICMP errors to the other hosts, whose new connections then announced a smaller segment size.

## An executor

No schedule of restarts keeps P4 for every series of hangs ([the bug](bugs/repeated-hangs-look-like-a-slow-batch.md)). The first rule let one holder restart a call that was slow
everywhere after 10, 60 and 120 s, and gave a call that hung on one holder 20, 60 and 120 s. So a second hang missed P4.

Now the holders of a slow step divide the two cases. One restarts every 10 s and needs no doubling, since the others never restart. Every other timeout comes from one progress clock for the step.
The step's time in the simulator, with two holders and no spare:

| The call | Before | After |
|---|---|---|
| Hangs on both holders once, twice, three times | 11, 91, 272 s | 11, 31, 61 s |
| Hangs on one holder once, twice, three times | 20, 80, 201 s | 20, 41, 81 s |
| Takes 24, 40, 100 s on both | 34, 50, 171 s | 45, 71, 192 s |
| Takes 25 s on one | 45 s | 66 s |

**Cost.** The last two rows. No rule avoids it: a restart at 20 s ends a second hang in time, and costs a call of 35 s its progress. P4 promises the first, and nothing for a batch that takes
over three times the usual step. With a third holder, the commit does not wait for the one that restarts.

**A batch with many slow calls.** Each restart begins the step again, so the constant interval first doubled the whole step: eight calls of 12 s took 183 s, and 106 s under the first rule.
Once another holder's slow call has returned, the interval is therefore three times the step's slow time so far, which gives 106 s again. A hang later in such a step waits that long.

**What failed.** Each restart counted as a failed attempt, whose retry delay grew past 1 s. The watchdog took that idle time for the call's return, both holders restarted, and a call of 75 s never ended.

## A refusal

A worker repeats its check of the revision after any refusal, from 0.5 s up to 60 s. If that passes, the leader assigns a stage again, and a build that fails again refuses again. The delay returns to 0.5 s only once the worker is a holder
with a state. A passed check cannot count as progress, or a lasting build error would repeat twice a second.

The check of a fingerprint is that of the running template, so an installation that differs from the job's still needs a restart or an update.
