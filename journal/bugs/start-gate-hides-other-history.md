# Coordinators ask for running workers of another history, and `history choose` can elect no leader

- **Found by** the independent test of the operator's tools.
- **Shows as** "Start w1, w2, w3" from `status` and `history show` while those workers run, after all coordinators were restored from a backup that precedes an upgrade from 0.1.
  Neither names the conflict, and both suggest `recover` or `start`. If one of the backup's holders is gone, `history choose` succeeds and no leader follows in 40 s.
  The simulator shows both for coordinators of a second start too. A backup of this version has neither symptom. No data is lost.
- **Cause:** such a copy has no key that verifies the workers' witnesses, so `Node._handle_worker_heartbeat` gives the start gate no report.
  `find_history_problem` calls `describe_other_history` only once the gate is open. `choose_own_history` opens only the chosen coordinator's gate.
  The workers then count as empty disks, and the other coordinators wait for the absent holder.
- **Workaround:** run `livestage start` after the choice, and `livestage recover` once the job has halted.
- **Proposed fix:** in `find_refusal`, return `describe_other_history()` before the gate's message. Have `history choose` override the start of the other coordinators too.
- **Tests:** `test_waiting_coordinator_names_the_workers_of_another_history` and `test_leader_follows_a_choice_without_the_chosen_holders`, expected to fail.

Both are fixed, and both tests now pass in `tests/simulation/test_history_choice.py`.
