# A revoked worker kept a warning

- **Found by** the independent record of requests.
- **Showed as** `low_redundancy` without end, with the advice to start a server that can never return.
- **Cause:** the count of registered workers, which separates that warning from the notice `fleet_too_small`, included revoked ones.
- **Fix:** status has `is_revoked` for each worker, and the count omits those.
- **Test:** `test_revoked_worker_does_not_count_as_registered`.
