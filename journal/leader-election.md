# Leader election and the metadata store's transactions

## Problem

A leader can die together with its etcd member, and that member can be etcd's leader. etcd then answers
nothing for about 1 s. The target is a stall under 2 s, with no failover when only etcd, one link or a
follower is slow.

## Options

The first three were rejected by arithmetic, and not built.

| Option | Takeover after a joint crash | False failovers |
|---|---|---|
| An etcd lease | 2 s minimum TTL, plus etcd's election | Few |
| A counter in the store, watched by followers | etcd's election, then a full timeout, because the last renewal is first seen after the election: about 2 s | Each etcd election looks like a dead leader |
| Heartbeats between coordinators | The longer of the timeout and etcd's election | One broken link deposes a working leader, repeatedly |
| Both, with the counter also in the heartbeats (chosen) | The longer of the timeout and etcd's election | Only if the leader process itself stops for 0.8 s |

A heartbeat carries the counter that the leader is about to write. A follower that later reads that value
from the store knows how old it is, and does not restart its timeout. Followers read the store only after
0.5 s without a heartbeat, and their reads overlap, since one sent during etcd's election waits out its deadline.

All timeouts run on a clock that advances at most 0.25 s between two ticks. A coordinator that wakes from
a pause therefore suspects neither the leader nor the workers.

## Measured

`examples/scenarios/leader_failover.toml`, three etcd members, one run on a host with a load of about 16.
An undisturbed step takes 0.49 s. The leader fails 0.1 s into a step.

| Fault of the leader and its member | That step's time from due to commit |
|---|---|
| SIGKILL | 0.91 s |
| SIGSTOP | 0.93 s |
| Partition | 1.07 s |

The run does not record whether the member was etcd's leader. The stall is shorter than the timeout because
workers keep computing, and vote again as soon as the new leader's view arrives.

## Transactions

One transaction is in flight. It holds at most one of a command, a commit and a membership change, because
each is computed from what the others write: the retention floor from the holders, and a retirement from
the votes for the head. Batch records and archiving join any transaction.

A transaction that writes always increases a counter that it also compares, so its delayed duplicate fails.
A transaction without a counter, such as one that only stores a setting, could apply again after its
successor. That is why settings have a version of their own.

## Commands that change a step

The starting design incremented the generation for a learning-rate change. Views never list more than two
steps after the head, so any leader can name a step that no worker has started. Pauses and learning-rate
changes take effect there and discard no work. Only `skip-step` increments the generation.

## A lost store

Coordinators exchange the highest term, head and tail that they know, starting from their logs. A candidate
notes those values before a read, and refuses to take over if the store has less. Comparing after the read
would mistake another leader's newer commit for a rollback.

That leaves the case in which the store and every log are lost. The first version then started at step 0,
and assigned stages to workers whose checkpoints were the last copy of the weights. The leader now changes
nothing while it hears a worker that is ahead of the store.
