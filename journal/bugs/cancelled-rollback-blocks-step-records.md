# A cancelled rollback stalled training until its state was synced

- **Found by** the independent test of rollbacks on slow disks.
- **Showed as** a stall of 34.2 s, although the leader cancelled the rollback after 25 s.
- **Cause:** a worker writes one step record at a time, and a rollback's is a whole state.
- **Fix:** that record goes to a temporary file on a lane of its own, and is then renamed in order with the others. Another record of the step abandons it. The same run now stalls for 25.1 s.
- **Test:** `test_cancelled_rollback_on_slow_disks_resumes_training_in_time`, `test_late_write_of_a_cancelled_rollback_leaves_no_file`.
- **Cost:** one more thread and directory sync for a rollback. The abandoned write still uses the disk's bandwidth until it ends.
