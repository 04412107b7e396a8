# `log resubmit` failed for any job that had had a new split

- **Found by:** an independent test of backups and splits.
- **Showed as:** `producer = '(split)': Expected str matching regex`. No acknowledged batch reached the successor.
- **Cause:** the import omitted only the producer of rollbacks. `history carry-over` had its own list, and the testbed's checker a third.
- **Fix:** `LEADER_PRODUCERS` is the one list.
- **Test:** `test_successor_gets_no_batch_that_a_leader_created` in `tests/client/test_resubmission_plans.py`.
- **Cost:** none.
