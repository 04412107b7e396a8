# SIGTERM ended a starting worker without a drain

- **Found by** a lead of the independent test of workers.
- **Showed as** a restarted worker that had its stage's only copy, and that SIGTERM killed at once although two spares were free.
- **Cause:** the event loop installed the handler, after the template had imported PyTorch and checked the model. That takes seconds.
- **Fix:** the command installs a handler before it imports the worker. The start-up continues, and the drain gets the rest of `drain_timeout_s`. A timer ends a start-up that outlasts it.
- **Test:** `test_sigterm_during_the_startup_drains_the_only_copy`.
- **Cost:** stopping a worker that is starting takes as long as its start-up and its drain. A signal while the interpreter loads the command line parser still ends the process.
