# A restore undid a change of coordinators that was made on the empty disks

- **Found by:** an independent test of the operator's tools.
- **Showed as:** a destroyed coordinator back in the job, and its replacement outside it, so one more crash stopped commits.
- **Cause:** the restore stored no set if the nodes' lists equaled the client's. Those lists came from the store that it replaces, and the nodes then used their first configuration.
- **Fix:** a report has the whole set with its version. The restore stores one unless every node's list is its configured one, and equals the client's.
- **Test:** `test_restore_keeps_a_change_that_was_made_on_the_empty_disks` in `tests/provisioning/test_coordinator_change.py`.
- **Cost:** none.
