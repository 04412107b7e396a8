# Forty sharded joiners stalled training for 10.7 s (open)

- **Found by** one run of the [sharded fault matrix](../sharded-fault-matrix.md).
- **Showed as** a stall of 10.7 s in `forty_joiners` at a load average of 130, while etcd timed out and the leader changed.
- **Cause:** unknown. A lack of CPU is likely, and overdue steps get further computations, which add load.
- **Not fixed, and no test:** the scenario passed on a quieter host.
