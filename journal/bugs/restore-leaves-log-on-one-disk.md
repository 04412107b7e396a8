# After a restore, one coordinator's crash stopped the job

- **Found by:** an independent test of the operator's tools.
- **Showed as:** no leader with two of three coordinators up, if the first crashed before a refill had ended. For the reference job, that window is hours.
- **Cause:** only one coordinator got the log, while the installed store says that a majority has it.
- **Fix:** a majority gets each file, and is installed first. A repeat uploads only to the empty coordinators that the majority lacks.
  Waiting for the refill would not do, since producers can already submit.
- **Test:** `test_restore_needs_every_running_coordinator_and_gives_a_majority_the_log` in `tests/operations/test_backups.py`.
- **Cost:** with three coordinators, the command uploads twice the bytes.
