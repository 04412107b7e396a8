# The job is called healthy just after `history choose` has abandoned every copy (open)

- **Found by** the independent test of the operator's tools.
- **Shows as** "Healthy at step 5" and exit code 0 from `status --check`, for about 2 s after a choice of restored coordinators. The job then halts with `stage_lost`.
  `recover` reads the same status. When [it started the leader itself](start-gate-hides-other-history.md), it printed "Nothing to recover" and exited with 0.
  A script that follows the runbook can so skip the recovery. No step commits on stale state.
- **Cause,** from reading: the workers have run since the backup, so the restored membership lists their incarnations. A new leader counts each holder that its node has heard as live,
  without a report of its state. `recover_stages` returns early if every stage lists a holder.
- **Workaround:** wait 5 s after the choice.
- **Proposed fix:** remove a worker from `Peers` when its witness is abandoned, so that the new leader does not count it as heard.
  In `recover_stages`, return early only if `count_current_holders` is positive for every stage.
- **Test:** `test_status_lists_no_holder_that_has_abandoned_its_state`, expected to fail.
