# `log copy` saved nothing from an isolated leader

- **Found by** the review of status confirmations.
- **Showed as** `UnavailableError` and no copy from a leader that has lost the other coordinators and the workers, although its log is intact.
- **Cause:** a copy ends at a head that other nodes confirm.
- **Tried:** copying without the confirmation, with a warning. That was undone: a deposed leader looks the same, and its copy lacked committed steps (`test_deposed_leader_does_not_deny_a_commit`). The store's confirmation does not suffice either, since a [restored store](stale-reads-after-store-rollback.md) confirms an old term. So no such copy can be reported as complete.
- **Fix:** the leader's log is copied to `LOG_DIR.unconfirmed`, and the command then fails with an error that names it. Only the client changed, so a revoked operator still gets nothing.
- **Test:** `test_log_copy_from_leader_without_majority_or_holders`. It had expected a success, which would be a wrong answer from a deposed leader.
- **Cost:** the copy starts after the client's timeout, and exits with 1 where 5548648 exited with 0.
