# A restart of the whole fleet took over 30 s (open)

- **Found by** the developers' [measurements](../measurements-migration.md) at 1.5 GB a stage.
- **Showed as** 31 and 34 s on a four-core machine, and 56 s on an overloaded host.
- **Likely cause:** the interval between checkpoints assumes [a fixed time for the start-up](../restart-time.md), which such hosts exceed.
- **Not fixed, and no test:** later runs took 13 to 24 s, but none was on those hosts.
