# Metadata stores: failover, size and SQLite's lock

Figures are from `benchmarks/metadata_store.py`: etcd 3.4.23, three members on loopback with mutual TLS,
pre-vote and 50/500 ms timeouts, on a busy 32-core machine.

## Losing etcd's leader

**Problem.** A write that reaches a follower while etcd's leader is dead waits 7 s. The stall target for the
loss of a coordinator with its member is 2 s.

| Option | Gap in writes |
|---|---|
| No deadline | 7 s (measured before this work) |
| A 0.5 s deadline, then the next endpoint | 0.6 to 1.1 s (measured before this work) |
| A 0.5 s deadline, then a linearizable read to all members at once (chosen) | SIGKILL 0.61 to 0.88 s, SIGSTOP 0.54 to 0.74 s, five each |

Rotation can spend a whole deadline on the frozen member, or on a follower that still forwards to it. The
first member that answers a linearizable read is in a quorum with a leader, so the next write is not lost.
The remaining gap is etcd's election timeout. The deadline grows by half after each failure, up to 8 s, and
stays above three times the last latency, so a slow etcd is slow and not unavailable.

The gateway ignores misspelled fields. The contract test fails when `compare` or `failure` is misspelled
(both tried).

## Size

A client that writes compacts every 30 s, to the revision that it saw 30 s earlier. At 160 writes of 4 KB a
second, some 150 times a real job's rate, the database measured 46, 58, 65, 65, 65 and 65 MB at 30 s intervals.
A 4 KB compare-and-swap takes 5.8 ms (p99 11 to 13 ms). etcd's own automatic compaction was not chosen,
because it would depend on how each operator starts etcd.

## SQLite's write lock

**Problem.** Coordinators on one host share the file, and a scenario freezes the leader. With
`synchronous=FULL` the sync happens under the write lock, and a process frozen there blocks every successor.

The store commits with `synchronous=NORMAL`, releases the lock, and then syncs the write-ahead log before it
answers. Reads sync too, since they can see another process's unsynced commit. A write takes 0.7 ms (p99
7.8 ms). The lock still covers the statements themselves, so a freeze at that instant blocks the others until
it ends: a loss of time, never of data. A helper process would close that window, and was not built, since a
cluster on one host has no other protection from that host's faults. `FULL` was not timed.

## A warning for every request

etcd logs `ignoring common name in gRPC-gateway proxy request` for each gateway request. The name is that of
the member's own certificate, which the gateway uses internally.

| Option | Result |
|---|---|
| Certificates without a common name | Still 21 warnings for 21 requests |
| No `Accept` header | No warning, but rejected: etcd recognizes gateway requests by that header, and without it gives them the identity of the member's certificate |
| `log-level: error` (chosen) | Also hides etcd's other warnings, such as slow syncs. Coordinators log `store_error` when a request fails |

## Damage while the store runs

A SQLite file that becomes corrupt while it is open is renamed to `FILE.damaged` and rebuilt likewise. If its `-wal` or `-shm` file is deleted,
or a process holds its write lock for 8 s, the coordinators replace it by a complete copy.
