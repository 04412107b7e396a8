# An upgrade skipped the job's `python` environment

- **Found by:** The independent test of recovery.
- **Symptom:** The job never got `compute_version` 2, `status --check` passed, and the error said only "exited with status 1".
- **Cause:** That environment's livestage cannot decode the revised manifest, and the manual did not say to upgrade it.
- **Fix:** After such an exit, the worker asks that interpreter for its `COMPUTE_VERSION` and names the cause. Checking first would halt a job that still runs. Status has an `Upgrade` line, and warns after a failed trial. The warning is a `worker_problem`, because an earlier client cannot decode a new kind. The upgrade steps name the environment.
- **Test:** `test_exit_under_another_interpreter_names_the_cause` in `tests/executor/test_handle.py`, and `test_status_warns_of_a_failed_trial_until_the_job_has_the_revision` in `tests/simulation/test_compute_upgrade.py`.
- **Cost:** Two optional status fields, and one short process after such an exit. A new leader warns only after its own trial.
