# Forty sharded joiners stalled training for 10.7 s (open)

- **Found by** one run of the [sharded fault matrix](../sharded-fault-matrix.md).
- **Showed as** a stall of 10.7 s in `forty_joiners` at a load average of 130, while etcd timed out and the leader changed.
- **Repeated** twice with all 48 workers, the coordinators and etcd on four cores: stalls of 8.5 and 5.6 s. In the second run the cores were 87 to 97% busy from the joiners' start on,
  and the leader did not change. The 48 holders then needed about 1.3 s a step, with a batch due every 0.8 s.
- **Not fixed.** No design bounds a stall on an overloaded host, but here the load is the job's own: no run has shown how much of it the new holders and the further computations of overdue steps need. The scenario passed on a quieter host.
