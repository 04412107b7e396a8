# Planned leaves among 240 servers stalled for over 5 s (open)

- **Found by** the developers' [runs of `planned_bursts`](../measurements-fleet.md#stalls-at-scale-1100).
- **Showed as** stalls of 3.2 to 6.8 s, with two of five runs over 5 s. Release 0.1 stalled for 2.4 to 4.5 s.
- **Likely cause:** the 240 workers shared eight cores, and use more CPU time than in 0.1.
- **Repeated** once at a quarter of the size, with 60 workers on three cores and a load average of 60: 3.1 s, without a violation. The full size was not run again.
- **Not fixed, and no test:** release 0.1 kept the limit on the same cores, so the host alone does not explain it.
