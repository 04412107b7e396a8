# Commands take effect once and in order

## The problem

We had called every request idempotent, because the learning-rate scale is absolute and a skip names its step. That holds for
an immediate repeat only. A relay that held one request for 13 s made a scale of 10 replace a later 0.5, and made an uncordon
return a server after `drain` had called it safe to take. The client's `SO_LINGER` had hidden the fault in our own test: it stops
the local kernel from retransmitting, but not a copy that has already left.

Once, in a partition, a step's scale also differed from what the replies implied. We first suspected the choice of the step, but
`min(tail, head + 2, pause_step - 1) + 1` never decreases, also across leaders. A retry is enough. The old leader stores the
scale for step n and its reply is lost. The new leader stores it again for a later step m, and the reply names m, although steps n to
m - 1 already used it. `run_lost_reply` in the simulator gives exactly this once receipts are removed. The simulator had missed it
because it checked that each reply is in the log, and not that each control in the log has a reply.

## Options

| Option | Repeat | Late first delivery | Verdict |
|---|---|---|---|
| A random request id | Recognized | Undoes a later command | Not enough |
| A sequence number per client, as for batches | Recognized | Undoes another client's command | Every CLI call is a new client |
| A deadline on the client's clock | Applies again until the deadline | The same | Safety would rest on clocks |
| Compare-and-swap on a version read first | Needs an id too | Refused | Of two overlapping commands the *later* can be refused |
| A ticket from the leader, with stored receipts (chosen) | Recognized | Refused if it would undo something | One more round trip |

Only the last was built. A ticket was at first the term times 2^32 plus a counter, so issuing one needed a confirmation of the term and no write.
A learning-rate change on three coordinators with etcd took 9 to 11 ms without a ticket and 18 to 19 ms with one (medians of 30, three
alternating runs, load average 25 on 32 cores).

A single high-water mark would be the simplest stored state, but then 40 hosts that each drain themselves refuse one another. So a command
is refused only by a later one that it could undo. A superseded command could also report success without effect (Thomas's write rule). Its
reply would then name a step at which the log has no such scale, so it is a conflict instead.

A refusal is stored too. Otherwise the delayed copy of a refused skip applies once its step halts.

## Two histories

Terms do not order two histories. In the audit's seed 13, a pause that waited through a fork was refused, as if an earlier resume had been
given after it. A random offset in each term had only made the two histories' tickets differ.

| Option | Against it |
|---|---|
| Refuse every ticket of another history | The command is still refused, although it undoes nothing |
| The client takes a new ticket | It can then undo a later command |
| The Unix time | A leader whose clock is ahead breaks the order within one history |
| The Unix time in microseconds, but above the last stored ticket (chosen) | A write for each ticket |

Two histories exchange no message, so nothing but a clock can order them. Within one, the stored counter decides. It has its own key:
a write of the settings counts as acknowledged, so a mere ticket would have kept an otherwise empty history from yielding. It joins
whichever transaction is next, and so delays no commit. A leader can no longer tell a past ticket that nobody issued from one of another
history, and refuses only those from the future.

## Requests without a ticket

The documented HTTP API has no ticket, and must keep working. No request can precede its TLS handshake, so the leader orders such a request
by the last ticket at the connection's accept, or at its previous response. If that is before a command which it would undo, the answer is
503, which the API already defined as "repeat it". A live sender repeats it, and a delayed copy has no sender.

The end of the handshake would be the wrong moment: in TLS 1.3 the client's last handshake message travels with its request, and is delayed with it.

## Skip

The CLI checked for a halt, and the leader checked nothing. So a cut-off leader's `stage_lost` let a skip discard a good batch. The leader
now checks the halt and its reason while it builds the transaction, which compares the head and the generation. Skipping a step that merely
runs is no longer possible. The mutation check of a vote's generation had relied on that, and now halts the step by faulty processors first.

## The HTTP library

The client pooled `http.client` connections by hand. It now uses urllib3, which took `livestage status` from 0.30 to 0.37 s (median of 21
alternating runs, worst 0.41 and 0.48 s, the same load; the newer command has other changes too). urllib3 cannot abort a request from another
thread, which a fast failover needs, so a small subclass of its connection hands over the socket. It also sends a body under the *connect*
timeout, which the subclass corrects.
