# The client, the API and the commands

Figures are from a 32-core AMD EPYC host with a load average of 35 to 90, using
`benchmarks/client_latency.py` and `benchmarks/rolling_restart.py`.

## Finding a new leader

Stall is measured at the client, and the election takes about 0.9 s of a 2 s target. A frozen or cut-off leader
keeps its sockets open, so it sends neither a redirect nor a reset.

| Option | A call already waiting returns, after the election | A submit and its commit |
|---|---|---|
| Watch all coordinators, but let requests in flight time out (abort disabled, one run a fault) | 9.2 s frozen or cut off; 0.04 s killed | 2.1 s; 0.87 s killed |
| Watch all, and abort requests on a lower term (chosen, three runs a fault) | 0.002 to 0.053 s | 0.80 to 1.07 s |
| A short timeout, then the next coordinator | Not built | |

A short timeout cannot tell a frozen leader from a 64 MiB upload on a slow link, and would resend it forever. So
one thread per coordinator long-polls "in which term do you lead?", and the highest term wins. Only a
coordinator's claim about itself counts, because a follower's hint can name the frozen node. Killing the leader
hides the whole problem, since the reset ends the request: the two options differ only under a freeze or drop.

The client uses `http.client`, so that `status` does not import aiohttp. Another thread interrupts a blocked TLS
read by calling `shutdown` on a duplicate of the descriptor.

Retries are only safe if every request is idempotent. "Skip the next step" is not: a retry after a lost response
would skip a second one. The request therefore names its step, and the learning-rate scale is absolute.

## Status polling

Status is O(fleet) and runs on the loop that commits. A cache would bound the cost, but `wait_for_commit`
followed by `get_status` could then show an older head. Instead, concurrent requests share the next computation,
and computations are spaced by 20 times their CPU time, up to 0.25 s. With 2 workers, 37 requests a second left the
median step at 42 to 46 ms, against 42 to 45 ms. That was not repeated on a large fleet. For a synthetic status of
1,000 workers, encoding takes 0.5 ms and Prometheus formatting 68 ms, so the latter runs on a thread.

## Command start-up

The dispatcher imports only the command that runs, and prints the top-level help without typer (0.05 s). We
guessed that TLS and leader discovery would dominate `status`. They take 0.03 s. Typer's import of pydantic takes
0.12 s, and interpreter exit took 0.13 s. `gc.freeze` at exit alone moved the median of nine alternating runs from
0.56 s (worst 0.66) to 0.40 s (worst 0.45), with no cached bytecode.

## Faults found, and one precaution

- etcd members on 127.x addresses rejected each other. etcd compares a peer's source address, here 127.0.0.1,
  with its certificate. Loopback members now have that address too, and the manual states the rule for real hosts.
- A restarted coordinator served its log to a revoked operator until it heard from a leader, because revocations
  live in the metadata store. A local copy of the list would be stale on an old disk. It now serves only leader
  discovery and its own liveness until it leads or hears the leader.
- A copied log of a job with an `initial_snapshot` depended on a file on the operator's host. `init` now gives that
  file to every coordinator, which keeps it in the log.
- A coordinator checks a trim snapshot as stored on its own disk, although the client has checked it already,
  because trimming cannot be undone. This was a design choice, and a test with one flipped bit keeps it.

## The dashboard

Browsers handle client certificates badly, and a plain port on the coordinator would listen without
authentication. `livestage dashboard` is a loopback proxy for six GET paths. Loopback alone would expose it to
other users of the host and to DNS rebinding, so it has a token in the URL and a Host check.

The first screenshots showed a step time of 153 ms above a chart at 300 ms, since the chart includes waits for the
feed, and "nothing to report" beside a crashed holder. The chart is now labelled, and offline members are listed.
