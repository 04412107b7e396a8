# A worker that was released during its imports rejoined

- **Found by** the independent test of the core.
- **Showed as** votes from a worker that `drain` had called safe to take. Its process had started a fraction of a second before the release.
- **Cause:** the worker counted its uptime from the end of its imports, so the leader saw a restart after the release, which ends a drain.
- **Fix:** the uptime counts from the process's start time in `/proc/self/stat`, rounded up to a clock tick. A supervisor's or a fork server's restart is a new process, and still ends the drain. If the kernel gives no start time, the uptime counts as before.
- **Test:** `test_only_a_process_that_starts_after_the_release_ends_a_drain` in `tests/executor/test_worker_processes.py`.
- **Cost:** `exec` keeps the start time. A worker whose wrapper script started before the release stays out until `uncordon` or a further restart.
