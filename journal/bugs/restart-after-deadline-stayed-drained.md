# A worker that restarted after its deadline stayed drained

- **Found by** the independent test of the core.
- **Showed as** a server that stayed out until `uncordon`. It was taken at its deadline without a release, and restarted later. A spare
  completed its stage first, so the leader released it between the start of its process and its registration.
- **Cause:** for a released worker, the leader compared the start of the process only with the release.
- **Fix:** a start after the release or after the deadline ends the drain. A further `drain` moves a passed deadline to the present, so that it
  also applies to a process that has started and not yet registered.
- **Test:** `test_restart_after_the_deadline_ends_a_drain_that_is_released_meanwhile`.
