# A job was healthy while two coordinators' disks hung

- **Found by** the independent test of operator tools.
- **Showed as** no acknowledged batch in 60 s, while `status --check` passed.
- **Cause:** only a write that failed was a disk problem.
- **Fix:** a write that has not returned for 10 s is one too.
- **Cost:** a disk that slow is reported although it may recover.
- **Test:** `test_hung_coordinator_majority_is_unhealthy`.
