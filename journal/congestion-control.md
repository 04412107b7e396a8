# Getting BBR, and running without it

## Problem

The transport asked for BBR and ignored a refusal. With Cubic, [transport.md](transport.md) had measured 1.3 s for a
burst whose wire time is 134 ms.

## Getting it

On Debian's 6.1 kernel in a virtual machine, an unprivileged `setsockopt` failed with `ENOENT`, and succeeded once
root had loaded `tcp_bbr`. The default stayed Cubic. The units now run `modprobe`.

**Wrong guess.** My first unit also edited `tcp_allowed_congestion_control`. BBR registers itself as unrestricted, so
only the module was missing. `CAP_NET_ADMIN` would also work, but a worker runs user code.

## Without it

At scale 1:100, Cubic is no problem. The longest stall of `saturated_handoff.toml`, in simultaneous runs with
`congctl lock cubic` on the routes of one, was 0.18 s with Cubic and 0.27 s with BBR. After the worker's rewrite it was
0.51 and 0.53 s.

Cubic fails only where the link holds many packets. It restarts from ten packets after each idle gap, and a loss early in
that restart leaves a small window for seconds. No socket option changes either. So a node without BBR cuts its stream into 32 kB
segments, and gives each to whichever of eight connections is idle. The receiver restores the order.

`benchmarks/transport_links.py --idle-s 1`, 16 MB at 1 Gbit/s with a 10 ms round trip, at load averages of 13 to 40.
Median / worst of 40 bursts (15 at 1% loss), in ms:

| | No loss | 0.1% loss | 1% loss |
|---|---|---|---|
| BBR | 133 / 136 | 133 / 146, 133 / 143, 133 / 139 | 135 / 159 |
| Cubic, one connection | 191 / 195, 193 / 200 | 391 / 902, 644 / 2,040, 557 / 1,433 | 7,346 / 9,164 |
| 2 connections | | 420 / 709 | |
| 4 | | 216 / 569 | |
| 16 | | 196 / 324 | |
| 8, with 64 kB segments | 161 / 164 | 184 / 255 | 1,100 / 1,332 |
| 8 | 161 / 165 | 182 / 270, 182 / 198 | 1,003 / 1,291 |
| 8, only while the link has no queue (chosen) | 164 / 244 | 179 / 237, 184 / 271 | 1,188 / 1,381 |

At the highest load, four more runs of the chosen form, at 0 and 0.1% loss, gave 192 to 210 / 243 to 301. The loss rule drops
whole offloaded packets of up to 44 segments, so the same rate of single segments would be worse for Cubic.

**What failed.** I forced stripes on in a saturated job with 50 Mbit/s links and no delay. Steps took 0.47 s instead
of 0.36 s. The stripes now get segments only while the primary's round trip shows no queue, and the same pair gave 0.398 and
0.396 s, with longest stalls of 0.62 and 0.42 s. Below a 1 ms round trip no stripe is opened.

At 1% loss Cubic stays far from the wire time, and a step crosses many links. Such a network needs BBR.
