# A 1,000-server testbed on one host

## Problem

The headline figure is a stall of a fraction of a second among 240 to 1,000 processes. The testbed has to
shape links as a real network would, start that many PyTorch processes, need no root, leave nothing behind,
and add no stall of its own. All figures are from one 32-core AMD EPYC host that other work shared.

## Network

A bridge was ruled out without a trial: it has 1,023 ports, floods ARP requests to all of them, and Linux's
default neighbor table holds 1,024 dynamic entries over all namespaces, which a user without root cannot raise.
A router namespace with /32 routes and permanent neighbor entries has none of these limits.

With a router, policy routing can drop packets, so nftables is not needed and iproute2 is the only package. A
`blackhole` rule drops forwarded packets without an ICMP error. For a local socket it fails `connect` at once,
so the runner's clients are a host behind the router and not in it. Reverse path filtering is off, since it
would make a one-way drop two-way. Partitioning 40 of 1,000 hosts takes 9 ms. `set_link` on 40 hosts takes
0.35 s, because each host's own qdisc needs a process in its namespace.

The `tbf` burst is 2 ms of traffic and at least two frames, and each host's GSO size is limited to its burst.
One TCP connection (BBR), where the most that an MTU of 1,500 allows is 95.6% of the link:

| Sender's link, receiver's link (Mbit/s) | Bytes | Measured (Mbit/s) |
|---|---|---|
| 10, 10 | 2 MB | 9.53 |
| 10,000, 10 | 2 MB | 9.55 |
| 10, 10 | 40 KB | 10.24 |
| 1,000, 1,000 | 200 MB | 957 |
| 10,000, 1,000 | 200 MB | 957 |
| 10,000, 10,000 | 1 GB | 6,645 |

The 40 KB row shows the burst: a message of that size arrives 7% early. A burst of one 64 KB GSO packet, the
usual choice, would pass such a message with no delay at all, and a scaled step's tensors are smaller than
that. The last row misses the link rate; the cause was not profiled.

Setting up 240 hosts took 3.4 s, and 1.8 s after a change that loads libc once and not in every `setns` call.
The host's load differed between the two runs, so part of that gain may be noise.

## Processes

A worker's resident set is 234 MB after importing PyTorch, so 1,000 separate interpreters do not fit in 128 GB.
Forked from one parent after `gc.freeze()`, an idle worker has 8.4 MB of private memory and two threads. A
cluster with etcd and shaped links starts in 4.1 s with 100 workers and in 26 s with 1,000, certificates
included, and 1,000 stop in 1.3 s.

The parent is a separate process, because the runner has threads and a fork would copy their locks. It starts
etcd too, so one mechanism cleans up everything: it kills its children when the runner's socket closes, and
`PR_SET_PDEATHSIG` kills them if it dies. Namespaces have no names in `/run/netns`, only file descriptors, so
nothing needs deleting.

## Observation

The commit observer has its own thread and client and does nothing but read the clock. The runner has PyTorch
loaded, so it freezes the garbage collector's heap and lowers the interpreter's switch interval to 1 ms.
Selectors use the last polled status, because a request of their own would block while there is no leader.

The checker takes the periods in which a stage had no copy from the injected faults, and not from the halt that
the leader reports. Otherwise a leader that halted wrongly would excuse its own stall.

## The report's files and figures

| File | Content |
|---|---|
| `report.json`, `report.html` | The figures below; a page with what happened, which promises held, how long training stopped, and plots |
| `commits.jsonl` | Per step: `step`, `batch_sequence`, `due_s`, `committed_s`, `loss`, `voters` |
| `events.jsonl` | `at_s`, `event_index`, `action`, `nodes`, their `roles` then, `parameters`. Also has `release`, `deadline_kill` and `heal` |
| `log/` | The log, for `livestage replay` |
| `final.safetensors`, `exports/` | The cluster's export of the last step (absent if halted); requested snapshots |
| `history.json`, `scenario.json` | The checker's input; the scenario as it ran |
| `node-logs/` | Each process's output |

| Figure | Meaning |
|---|---|
| `passed`, `violations`, `replay_matches` | The result. A violation has a `promise` and a `message`; `run` means that a process or client failed |
| `outcome` | A value of `expect.outcome`, or `incomplete` if due steps remain without a reported halt |
| `baseline_step_s`, `max_stall_s`, `p99_stall_s` | The warm-up's median service time, and stalls after it |
| `max_commit_latency_s`, `max_backlog_steps` | From due time to commit; the most steps due and uncommitted |
| `goodput` | Steps committed within `duration_s`, over those due. When saturated, over `duration_s / baseline_step_s` |
| `halts` | `stages`, `step`, `reason`, `start_s` and `end_s`, as status reported them |
| `seconds_below_two_holders`, `seconds_without_live_copy` | Counted from the fault, not from its detection |
| `max_drain_s`, `drains` | From the notice to the release, or to the deadline |
| `migrations` | `stage`, `state_bytes`, `sent_bytes`, the learner's scaled `link_mbps`, `duration_s` to promotion, `completed`. A catch-up without a copy has `chunk_bytes` 0 |
| `stage_state_bytes`, `activation_bytes` | Of the largest stage |
| `stage_utilization` | The median holder's compute time per step, over the mean time between commits |
| `cpu_s_per_holder_step`, `network_bytes_per_holder_step`, `disk_bytes_per_holder_step` | Everything that holders and learners used, sent and wrote after time 0, migrations included. Writes to a tmpfs are not counted |
| `peak_memory_bytes_per_holder` | The largest peak resident set, including PyTorch's shared pages, plus the private memory of that worker's other processes |
| `slowest_steps`, `term_changes`, `incidents` | The ten longest stalls with the events near them; leader changes; what the leader reported |
| `leader_cpu_share`, `total_cpu_cores`, `nodes` | CPU use after time 0, and each process's peak memory |

Each node has its own network namespace and a veth link to a router namespace, with an MTU of 1,500. A `tbf`
qdisc with a 50 ms queue shapes each direction. Links add no propagation delay.
The runner's clients have an unshaped link. Nodes never see the scenario.
Namespaces and processes end with the runner, even after SIGKILL.
