# A revoked worker kept a warning

- **Found by** the independent record of requests.
- **Showed as** `low_redundancy` without end, with the advice to start a server that can never return.
- **Cause:** the count of registered workers, which separates that warning from the notice `fleet_too_small`, included revoked ones.
- **Fix:** status has `is_revoked` for each worker, and the count omits those.
- **Test:** `test_revoked_worker_does_not_count_as_registered`.
- **Open,** found by the independent test of this fix: a worker that left the fleet file has only its key revoked, and still counts. No fix was attempted.
  A reissue, or a removal and a new addition, stores the same entry for a server that should run, so counting it would hide a real warning.
  Nor does `removed` in `obsolete-keys.toml` serve: an addition neither deletes the entry nor asks for a new copy of that file.
  The leader would need a list of the removed names. Test: `test_worker_that_left_the_fleet_file_does_not_count_as_registered`.
