# A failed copy left a checkpoint

- **Found by** a sweep of the simulator: seed 3540300 at 6151249.
- **Showed as** F3: a holder kept a third checkpoint, and so one state's disk space, until it restarted.
- **Cause:** `PublishCopy` renamed the partial file, and then failed to sync the directory. The failed copy deleted only the partial file's path,
  and `Checkpointer` did not know the new version.
- **Fix:** a failed publication deletes the checkpoint that it has added. One of the same version that existed before stays.
- **Test:** `test_copy_whose_directory_sync_fails_adds_no_checkpoint`. The seed passes.
- **Cost:** one directory listing per copy.
