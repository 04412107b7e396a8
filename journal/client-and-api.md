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

## Requests that serve the CLI

| Request | Body | Response |
|---|---|---|
| `GET /v1/leader?known_term=&wait_s=` | | `{name, leading_term, leader, problem, coordinators}`. Waits while `leading_term`, which is 0 on a follower, equals `known_term` |
| `POST /v1/leader/unreachable` | `{leader}` | `{}`. Tells a follower that you cannot reach `leader`. It takes over if you repeat this, or one batch, after 3 to 60 s, and it hears as many workers as the leader. A coordinator that has given way waits twice as long the next time, up to 15 s, unless it has since led undisturbed for 10 s |
| `POST /v1/rollback` | `version`, `attempt_id`, `previous_id`, `revision`, `retrained_ranges`, `is_cancelled` | For `livestage rollback`, which must also offer the state to the holders |
| `POST /v1/revision` | `manifest`, `attempt_id`, `should_apply` | `waiting_workers`, and `step` once it is stored. Repeat it within 3 s until then. A new split has further fields, which only `livestage update` uses |
| `/v1/backup`, `/v1/backup/*`, `/v1/restore/*` | | Only for `livestage backup` and `restore` of the same release |
| `POST /v1/batches/import?producer=&sequence=&origin_producer=&origin_sequence=` | safetensors | `{step}`. For `log resubmit` and `history carry-over`. It stores the origin, and no cursor |
| `GET /v1/predecessors` | | `[job_id, ...]` |
| `POST /v1/predecessors` | `{predecessor_job_ids, last_batches, predecessor_sequences, cursors}` | `{}`. For `log resubmit` and `history carry-over` |
| `POST /v1/validations` | One such result | The result with its `number`. A repeat of one of the newest 1,000 is not stored again |
| `POST /v1/uncordon?keep_quarantines=` | `{workers}` | `{}`. Also cancels drains. With `true`, it skips quarantined workers, and lists any in `quarantined` |
| `POST /v1/coordinators` | `{endpoints, store_endpoints, is_removal_only, version}` | `{version, is_complete, waiting_for}`. One step of `change-coordinators`, taken only if `version` is the current one |
| `POST /v1/tokens` | `{public_key, lifetime_s}` | `{authorities, chain, coordinators}`. For `livestage token` |
| `POST /v1/join` | `{public_key, name}` | The same. Only for a token's or a joined worker's certificate |
| `POST /v1/recover` | `{stages}` | `{}`. One part of `livestage recover` |
| `GET /v1/history`, `POST /v1/history/start`, `POST /v1/history/choose` | | This coordinator's `HistorySummary`. They need no leader. `choose` answers once the choice is stored, with 400 if this coordinator cannot be chosen, or with 503 |
| `GET /v1/log` | | `{first_step, head, base_step}` of this coordinator |
| `GET /v1/log/index?step=` | | This coordinator's index block for that step, as MessagePack bytes. The reader checks it |
| `GET /v1/log/base`, `GET /v1/log/initial` | | The base snapshot; the job's `initial_snapshot` |
| `GET /v1/log/snapshot?step=` | | One of this coordinator's automatic snapshots, which the status lists |
| `PUT /v1/log/base?step=` | A full-state snapshot | Checks it, stores it and trims the log. Refused if a rollback discarded that step, or needs an earlier step or batch, or if a holder needs an earlier step to restart |

`/v1/commits`, `/v1/record` and `/v1/log/entries` read this coordinator's log. With the header
`Livestage-Peer-Reads: true`, the leader reads from a peer what its own disk cannot serve. The Python client
sends it unless the call names a `coordinator`.

A request without a ticket is a new command each time that it is sent. It gets 503 if it would undo a command that was given since its
connection was opened or last answered, because it may have been delayed. Repeating it then applies it.
