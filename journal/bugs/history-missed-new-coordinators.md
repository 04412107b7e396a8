# `history show` and `start` missed coordinators that `client.toml` lacked

- **Found by** the review of coordinator changes.
- **Showed as** one of two coordinators in the list.
- **Cause:** a client learned the job's coordinators only while it looked for a leader.
- **Fix:** these commands first ask every known coordinator for the set.
- **Cost:** 2.5 s more while no coordinator leads.
- **Test:** `test_history_lists_coordinators_that_client_file_lacks`.
