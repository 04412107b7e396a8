# `renew` disconnected holders that had left the fleet file

- **Found by** an earlier check as an unconfirmed lead, and then reproduced on real processes.
- **Showed as** four successful runs, and a job that halted after the third. Both holders of a stage had left the fleet file without a drain.
- **Cause:** such a server keeps its key while it has a stage or is a coordinator, but `renew` wrote and checked only the file's nodes.
- **Fix:** each check also reads the leader's status, and fails for a coordinator or a stage's member that the file lacks. `--skip` accepts those names.
- **Test:** `test_renewal_waits_for_servers_of_the_job_that_left_the_fleet_file`. On real processes, the second run then exited with 1, and the job kept training.
- **Cost:** one request, or 10 s if coordinators answer and none leads. The renewal then continues without this check, since it must work after the expiry.
- The first fix [missed a leader](renew-misses-unlisted-leader.md) that the file lacks.
