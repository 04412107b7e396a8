# Commits stopped while a needed coordinator copied the log

- **Found by** the audit of the promises.
- **Showed as** a stop after 256 steps, with one coordinator down and another refilling an empty disk.
- **Cause:** a commit record leaves the store only when a majority has it in its logs, and a log grows only at its end.
- **Fix:** a coordinator whose log is behind writes 64 or more unarchived entries to `log-spool/`, and counts for them. It appends them from there if no live peer has them, and `log resubmit` reads them too. A higher limit only postpones the stop, and archiving with one log would keep acknowledged batches on one disk.
- **Test:** `test_long_log_copy_while_a_coordinator_is_down`, `test_spooled_steps_survive_the_loss_of_the_only_log`.
- **Cost:** a new directory, one heartbeat field, and a second copy of those entries until the log reaches them. It caused [an outage of its own](election-ignores-spool.md).
