# The certificates of Prometheus and the feed could run programs

- **Found by** the independent test of the operator's tools.
- **Showed as** `update` with the monitoring certificate started a program on 2 of 2 workers.
- **Cause:** there was one client role.
- **Fix:** the roles `monitor` and `producer`, with a list of permitted routes. Neither connects to a node.
- **Test:** `test_monitoring_certificate_runs_no_program`.
- **Unchanged:** a name in `operators` keeps all rights, so an existing fleet must move it. The first reproduction lists Prometheus there, and still runs the program.
  With that name in `monitors`, as the deployment guide now has it, the program ran on 0 of 2 workers.
