# `log verify` skipped an added coordinator

- **Found by** the independent test of coordinators.
- **Showed as** exit code 0 while that coordinator was down.
- **Cause:** the names came from `client.toml`, before any request had updated them.
- **Fix:** it asks the leader first, and reads the list again after each log.
- **Test:** `test_logs_are_those_of_the_current_coordinators`.
- **Cost:** one more timeout if no coordinator leads.
