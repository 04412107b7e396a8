# `renew` missed a leader that had left the fleet file

- **Found by** the independent test of the fixes to the operator's tools.
- **Showed as** a second and a third run that exited with 0. Between them, a client with the new files found no leader.
- **Cause:** [the check](renew-disconnects-unlisted-servers.md) reads the leader's status at the addresses of the fleet file, and took no answer for no leader.
- **Fix:** without a status, the check asks each listed coordinator which one leads, and fails if the file lacks that name.
- **Test:** `test_renewal_waits_for_a_leader_that_left_the_fleet_file`. On real processes, the second run now exits with 1 and names the leader.
  The first fix's test removed the last coordinator, and so failed whenever that one led. It now removes a follower.
- **Cost:** without a status, one request of at most 3 s to each coordinator that passed its probe. Such a run names only the leader, so after `--skip` for it, other unlisted servers go unnoticed.
  A follower can name a leader that has just failed. That takes another run, or `--skip NAME`.
