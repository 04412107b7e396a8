# A worker that restarted after its deadline stayed drained

- **Found by** the independent test of the core.
- **Showed as** a server that stayed out until `uncordon`. It was taken at its deadline without a release, and restarted later. A spare
  completed its stage first, so the leader released it between the start of its process and its registration.
- **Cause:** for a released worker, the leader compared the start of the process only with the release.
- **Fix:** a start after the release or after the deadline ends the drain. A further `drain` replaces a passed deadline with its own.
- **First version:** it moved a passed deadline only to the present. The independent test of that fix restarted the worker during a second `drain` of 600 s,
  which exited with 0, and the worker then returned to service.
- **Cost:** a second `drain` does not extend a deadline that has yet to pass. A restart after that deadline ends both drains, even if the
  second command has reported the release.
- **Test:** `test_restart_after_the_deadline_ends_a_drain_that_is_released_meanwhile`.
