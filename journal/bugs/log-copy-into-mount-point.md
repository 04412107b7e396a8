# `log copy` failed on a mount point

- **Found by:** the independent test of the operator's tools.
- **Showed as:** `Device or resource busy` after the whole log had been written to the parent's disk.
- **Cause:** the copy was written to a sibling of `LOG_DIR`, and renamed onto it.
- **Fix:** an existing directory is locked, and gets the copy in `.log-copy.tmp`. The checked files then move up, and the manifest last, after a sync.
  `lost+found`, and the staging directory of a killed copy, count as empty.
- **Test:** `test_copy_into_an_empty_directory_neither_replaces_it_nor_writes_to_its_parent`.
- **Cost:** a crash during the renames leaves segments without a manifest, which you delete before the next copy. The directory keeps its permissions; the files are private.
