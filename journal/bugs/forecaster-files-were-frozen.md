# An edit of the built-in model halted released jobs, and one of its subclass halted none

- **Found by** a review of the project's stated limits.
- **Showed as** workers that refused every released forecaster job after a comment in `forecasting/model.py` changed. A user's subclass had the opposite fault: servers with different copies of its file were all accepted.
- **Cause:** the code digest hashed the built-in files. A subclass inherited their list in `source_modules`, which lacks its own file.
- **Fix:** the digests of the five files come from a table. The files were equal in all releases that had them, so one entry each is enough, also for a subclass that lists them beside its own.
  The package of a subclass that inherits the list is a library probe. A worker compares only the probes that the job has, so a released job continues, and gains the probe with `update`.
- **Test:** `tests/fixtures/test_forecaster_logs.py`, with six jobs that release `39ddf362` wrote, and `tests/fixtures/test_version_1.py`.
- **Cost:** a modified installation of livestage is no longer refused for these files, as for all its others. The votes still find one that computes other bits.
