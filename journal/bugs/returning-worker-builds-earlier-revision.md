# A returning worker refused the job without the earlier code

- **Found by** the independent test of updates.
- **Showed as** "cannot build stage" at every start of a worker that had missed an update, once the earlier model package was removed.
- **Cause:** after a failed replay, the executor kept the superseded revision, and the copy from a holder built the stage with it.
- **Fix:** a build that fails with a superseded revision is repeated with the current one, as a load already was.
- **Test:** `test_returning_worker_builds_its_stage_without_the_earlier_code` in `tests/known_bugs/test_update_halts.py`.
- **Cost:** none.
