# A returning worker exited without the earlier `python`

- **Found by** the independent test of updates.
- **Showed as** exit code 1 at every start of a worker that had missed an update, once the earlier environment was removed.
- **Cause:** the worker started its saved revision's interpreter before it asked a coordinator for the current revision.
- **Fix:** a missing interpreter is a refusal of that revision, like a missing package. The next revision's check replaces it.
- **Test:** `test_returning_worker_starts_without_the_earlier_python` in `tests/known_bugs/test_update_halts.py`.
- **Cost:** a worker that lacks the current `python` keeps running, and `status` names the cause.
