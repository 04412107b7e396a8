# Transport: sockets, TLS and TCP settings

All figures are from one AMD EPYC virtual machine with 32 shared cores, Linux 7.3, Python 3.11.7 and
OpenSSL 3.0. Other work ran at the same time, so differences under 1.3 times in CPU figures are noise.

## The TLS layer

**Problem.** The leader takes about 4,000 small messages a second on 1,000 connections and may use half a
core. A 1,000-server test has about 20,000 connection ends on one machine. Tensors are 4 MB.

`benchmarks/transport_load.py` runs the same parser behind each option. The receiver answers each vote.

| Receiver | CPU per vote and reply | Memory per connection | After one 1 MiB message on each | 4 MiB tensors |
|---|---|---|---|---|
| `SSLSocket` on uvloop readiness callbacks (chosen) | 49, 54, 57 µs | 33 kB | 67 kB | 669, 670, 730 MB/s |
| The same on the asyncio loop | 55, 71 µs | 32 kB | 67 kB | 468, 637 MB/s |
| uvloop's TLS transport | 37, 50 µs | 42 kB | 702 kB | 811, 924 MB/s |
| asyncio's TLS transport | 56, 60 µs | 306 kB | 970 kB | 816, 895 MB/s |

A run at a load average of 60 gave 58 to 76 µs for all four, and 271 MB/s for the first.

**Wrong guess.** I expected the direct socket to be faster, since it copies less. It is about 20% slower
for tensors, probably because OpenSSL makes two system calls for each 16 KiB record and Python offers no
read-ahead. It stays for its memory: 1.3 GB against 14 GB at 20,000 connections. At 4,000 messages a second
it uses 0.22 cores. One core receives about 5.5 Gbit/s, so a 10 Gbit/s link is not filled.
Memory BIOs later replaced `SSLSocket`: see [transport-cpu.md](transport-cpu.md).

**Two faults found on the way.**
- Python 3.11 reports a socket error under TLS as an end of stream, so timeouts were never logged. A failing
  `getpeername` now tells the two apart.
- The first version stopped reading after a short record, to save a system call. uvloop's source shows that
  it stops polling a socket after one error event, so data before a reset would stay unread and the
  connection would stay open. A turn now reads until it would block.

## Congestion control

**Problem.** Traffic is a burst of tensors every 2 s, and the stall target is 0.25 s.
`benchmarks/transport_links.py` sends bursts whose wire time is 134 ms over `tbf` links with a 10 ms round
trip. This kernel has no `netem`, so a TUN device delays the acknowledgements. Median / worst, in ms:

| Link, loss, idle gap | Cubic | BBR | BBR, restarted (chosen) |
|---|---|---|---|
| 10 Mbit/s, none, 2 s | 132 / 134 | 132 / 133 | |
| 1 Gbit/s, none, 2 s | 190 / 190 | 132 / 133 | |
| 1 Gbit/s, 0.1%, 2 s | 307 / 1,278 | 132 / 168 | |
| 1 Gbit/s, none, 0.3 s, 150 to 200 bursts | 132 / 143 | 132 / 349, 349, 354 | 132 / 137, 140 |

Cubic returns to slow start after each gap, which only a system-wide setting prevents, and collapses under
random loss. BBR does neither. Its cost appeared only in long runs: when its round-trip sample is 10 s old,
it sends 4 packets per round trip for 200 ms, even inside a tensor. That alone nearly uses the stall target,
and a step crosses 46 links. Selecting another algorithm and then BBR again renews the sample and keeps the
window. A live connection does so before a large frame, at most every 7 s. Pauses fell from 6 or 7 a run to 1
(the sampler also counts those between bursts), and no burst was delayed. At a load average of 60 both forms
had bursts of 360 ms or more, so that run says nothing.

[congestion-control.md](congestion-control.md) covers kernels that refuse BBR.

The first burst on a new connection takes 165 ms at 10 Mbit/s and 225 ms at 1 Gbit/s: two round trips of
handshakes, then slow start. The dialer does not wait for the peer's hello, which would be a third.

## Timers and reconnection

`TCP_USER_TIMEOUT` is 3 s. It also closes a connection to a frozen peer whose window stays zero (measured:
3.5 s), which frees the queue. An application-level timeout was not built, because it would also fire when
either process lacks CPU, while the kernel acknowledges regardless. Keepalive starts after 5 s and not 1 s:
20,000 connection ends would otherwise send 20,000 probes a second, and an idle connection needs no quick verdict.

| Change | Case | Before | After |
|---|---|---|---|
| Retransmission timeout from 60 ms to 1 s, not 200 ms to 120 s (Linux 6.15) | First message after a 1.7 s outage, 8 runs | 900 to 1,643 ms | 60 to 741 ms |
| The same | Worst of 60 bursts with BBR at 10 Mbit/s and 3% loss | 374 ms | 235 ms |
| The same | Worst of 30 bursts with BBR at 1 Gbit/s and 0.1% loss | 168 ms | 218 ms |

The third row is worse, in one run each, and was not investigated.

After a 12 s outage the first message arrives within 51 to 254 ms (16 runs). The dialer starts a new
connection every 0.25 s beside the earlier ones, because the kernel repeats a lost SYN only after a second.
Messages that wait over 1 s for a connection are dropped, so a returning peer gets no backlog.

## Limits and log events

Every field from a worker or an operator is bounded on arrival. A number outside its range is clamped, and a text over
16,000 characters is shortened. Too long a list or digest closes the connection.

| Item | Limit | Past it |
|---|---|---|
| Frame | 32 MiB of fields and 1 GiB of payload | The connection closes when the header arrives |
| Send queue of a connection | 256 MiB or 8,192 messages | New messages are dropped. The protocol repeats them |
| Wait for a connection | 1 s | The message is dropped |
| Handshake | 5 s, and 4,096 at once | The connection closes |
| Unacknowledged data, or a peer that does not read | 3 s | The connection closes, and is dialed again every 0.25 s |
| Idle connection | 60 s | It closes |
| Configuration file | 16 MiB | It is refused |

Each appears at most once in 10 s for a peer, with `peer` and `error` fields.

| Event | Cause |
|---|---|
| `connection_refused` | A revoked or unexpected name, another `job_id` or `protocol_version`, or a malformed frame. `error` names the field and the value |
| `connection_lost` | A reset, a timeout, or a failed TLS handshake, such as a certificate of another fleet |
| `certificates_reloaded`, `certificates_invalid` | The node's TLS files changed. If they are unreadable, do not match or are another node's, it keeps the previous ones |
| `dial_failed` | Nothing answers at the peer's address |
| `message_forbidden` | The peer's role may not send this message type |
| `send_queue_full`, `message_too_large`, `accept_failed` | A limit above, or no free file descriptor |
