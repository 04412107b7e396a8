# `log copy` fails on an isolated leader (open)

- **Found by** the review of status confirmations.
- **Showed as** `UnavailableError` from a leader that has lost the other coordinators and the workers, although its log is intact.
- **Cause:** a copy ends at a head that other nodes confirm.
- **Fix:** none. Copying without the confirmation, with a warning, was tried and undone: a deposed leader looks the same, and its copy silently lacked committed steps (`test_deposed_leader_does_not_deny_a_commit`).
- **Test:** `test_log_copy_from_leader_without_majority_or_holders`, expected to fail.
- **Cost:** the operator copies the `log/` directory instead.
