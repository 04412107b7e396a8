# A restart by SIGTERM cancelled the operator's drain

- **Found by** an independent test of the core.
- **Showed as** a worker that was an ordinary holder again before its release and its deadline, while `drain` waited and then failed.
- **Cause:** the signal's shorter deadline replaced the operator's, so the restart seemed to follow the deadline.
- **Fix:** the member keeps the operator's deadline beside the signal's, and its next registration restores it.
- **Test:** `test_restart_by_sigterm_ends_a_drain_only_after_the_deadline_of_the_operator`.
- **Cost:** two fields at the end of a stored member. A leader of an earlier release ignores them.
