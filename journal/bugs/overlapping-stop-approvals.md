# Two callers of `safe-to-stop` were both approved

- **Found by** a review of the limits that the manual states.
- **Showed as** two approvals, one for each of two coordinators out of three, when both were requested at once.
- **Cause:** a request probes the other nodes for some seconds, and the node of an overlapping request stops only after its own answer.
- **Fix:** a request also counts as stopped every node that was approved after it arrived.
- **Test:** `test_only_one_of_two_overlapping_callers_may_stop_a_coordinator` in `tests/operations/test_health_cluster.py`.
- **Cost:** none. A caller that waits between its approval and the stop is still not covered. Until that stop, the leader cannot tell it from an operator who
  asks about each node in turn and stops none, so a lease would refuse that operator, and would still expire before a late stop. `drain` does reserve a worker.
