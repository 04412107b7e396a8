# False health reports

An audit reproduced four cases in which the operator was misinformed, and described three more. In most, the rule in
[the definition of health](health-and-events.md) was right and a fact never reached it.

| Case | Cause | Rule |
|---|---|---|
| Three full disks were "Healthy" | A failed batch write was an incident, and no state. The log never failed, because no batch reached it | The queue keeps its last write error and retries the write, so the error ends without a producer. Without a writable majority it is critical. 0 of 60 samples are now healthy |
| `CORRUPT` was not reported | etcd omits member id 0 from the alarm's text | The id is optional, and such an alarm belongs to all members |
| `LivestageUnhealthy` never fired | One scrape without a leader removes the series and restarts `for` | Every alert on a leader's condition had this fault. One recording rule keeps conditions for up to 2 minutes while nobody leads |
| `safe-to-stop` approved a leader without a successor | The leader knew only its own links | Each coordinator reports the peers, holders and etcd members that it does not reach. The lists are normally empty |

A plain `max_over_time` in each alert was rejected: it stretches one bad scrape beyond a `for` of 1 minute.

The first version of the link check kept the 2 s wait of `safe-to-stop`. The simulator showed that it missed a link that was cut just before
the request, because a follower counts a worker for 2.5 s. The wait is now 3.8 s unless only workers are named.

A member whose peer port is blocked still serves reads, through the connections that it opens itself. Its peers' metric
`etcd_network_active_peers` shows the cut, and is now the condition `store_link_down`. With silently dropped packets it appeared after
27 and 28 s in two runs, and stayed in all 50 samples of the next 54 s.

## Evidence that is newer than the request

A heartbeat shows that a process runs, but an idle node with a hung disk, or without a link to the adjacent stage, sends the same one.
The leader therefore requests a probe, which each node answers after it has synced a file and, as a holder, polled both adjacent stages.

For etcd, `etcd_network_active_peers` is up to 30 s old, so the check watches `etcd_network_peer_received_bytes_total` instead. Followers
exchange only link heartbeats, which are all counted under the sender 0, so it compares their number with what one peer fewer could
send. The first version assumed 30 bytes for each. etcd's source shows that this holds for 3.4 and 3.5, but that 3.6 counts 20 and 3.7
counts 2, with which healthy links would have been reported as cut. Only 3.4.23 was run.

## The feed's period

The idle timeout was three times the longest recent interval, so a 5-minute outage hid the next for 15 minutes. These options were
compared by reasoning, and not on recorded feeds.

| Option | Against it |
|---|---|
| The median interval | A feed that sends a burst every hour is always overdue |
| The second longest | Any two outages raise it |
| The longest that recurs within 20% (chosen) | Two outages of similar length count as a period. A slow feed is reported as idle until two of its gaps are among the last 512 steps |

An idle feed remains a notice for 15 minutes, so that `status --check` passes after a finite input. It now replaces the summary "Healthy", and is an event.

## An outage of all coordinators

Nobody can record it while it lasts. The last commit's time is no evidence, since the job may have been idle. The leader therefore stores
its time with the observation every 2 s, which costs one small append, and a gap of over 7 s becomes an event. This also covers frozen
coordinators and an outage of etcd. The duration is up to 2 s too long, plus the difference between two leaders' clocks.
