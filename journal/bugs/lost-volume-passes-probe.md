# A node whose volume had disappeared passed its readiness probe

- **Found by** an independent test of the workers.
- **Showed as** "Safe to stop" and "safe to take" for a holder in an idle job, although the stage then had one disk.
- **Cause:** the probe wrote to the root of the data directory, which an empty mount point allows too.
- **Fix:** it also requires `checkpoints/` on a worker, and `pending/` on a coordinator. It does not read the files in them.
- **Test:** `test_idle_node_whose_data_directory_has_become_empty_does_not_count`.
- **Cost:** one directory listing for each probe.
