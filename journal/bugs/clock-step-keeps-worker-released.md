# A restart did not end a drain after the leader's clock was set back (open)

- **Found by:** the independent test of the core, on real processes. [An earlier fix](drained-worker-returns-without-restart.md) names it as a cost, but the manual does not.
- **Showed as:** the leader's clock was 10 minutes ahead at a release, and was then corrected. The worker restarted, and stayed `released`. `uncordon` returns it.
- **Cause:** `_has_restart_ended_drain` compares the stored Unix times of the release and the deadline with the leader's clock, once, at the registration.
- **Proposed fix:** end the drain if the stored release is later than the leader's clock, or say in the manual that this needs `uncordon`. The first can also return a process that started before the release.
- **Test:** `test_restart_ends_a_drain_after_the_clock_of_the_leader_was_set_back`, expected to fail.
