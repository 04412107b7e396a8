# A restart of the whole fleet took over 30 s (open)

- **Found by** the developers' [measurements](../measurements-migration.md) at 1.5 GB a stage.
- **Showed as** 31 and 34 s on a four-core machine, and 56 s on an overloaded host.
- **Likely cause:** the interval between checkpoints assumes [a fixed time for the start-up](../restart-time.md), which such hosts exceed.
- **Repeated** with `benchmarks/fleet_restart.py`: two workers and three coordinators with etcd, on a host with a load average of 36 to 50 on 32 cores. On three cores, three restarts took
  31.4, 31.9 and 32.1 s. On four, one took 21.8 s, of which 11.3 s replayed 13 steps. The slow runs kept no logs.
- **Open:** the checkpoint interval leaves no slack for a host that is slower after the restart. A lower `restart_time_s` buys that with disk writes.
