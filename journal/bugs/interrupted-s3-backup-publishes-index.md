# An interrupted backup to S3 published a partial index

- **Found by:** reading, in an independent test of backups. It was then reproduced with SeaweedFS.
- **Showed as:** `restore` called the newest backup damaged after an interrupt or SIGTERM during the index's write.
- **Cause:** pyarrow cannot abort an upload, and closing the stream publishes what it has. A partial data file does no harm, since no index names it.
- **Fix:** the index is written and read back under another name, and then copied within the server. The next backup deletes what an interrupt left.
- **Tests:** `test_interrupted_write_to_s3_publishes_no_index` in `tests/operations/test_backups.py`, and the phases `backups` and `publication` in the simulator.
- **Cost:** a copy, a deletion and a listing for each backup.
