# Frequent updates hide a stuck step

- **Found by** a sweep of the simulator: seed 7300041 of `two_faults`, the only failure among 520 seeds of that profile.
- **Showed as** no commit for 33 s. Of a sharded stage's three holders, one could not send to workers and another was 1,000 times as slow as usual.
  Five updates arrived in that time, 4 to 7.6 s apart.
- **Cause:** a sharded stage with three live holders gets a further one once the step has waited for 8 s in one generation, and each update starts a generation.
- **No fix was attempted.** An update runs the step again, so the time before it says nothing of the new attempt. A rule that counted such time
  once blamed healthy stages ([overlapping-faults.md](../overlapping-faults.md)).
- **Fixed later** by [the reconciler](../reconciler.md#each-outage).
- **Test:** `test_desired_state.py::test_updates_do_not_restart_the_clock_of_a_holder_without_a_vote`.
