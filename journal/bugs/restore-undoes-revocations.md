# A restore undid later revocations

- **Found by** reading the manual.
- **Showed as** a working certificate of a revoked operator after a restore.
- **Cause:** the list came from the backup alone. The workers' lists would have been learned, but a restore refuses disks with newer data, and its advice erases them.
- **Fix:** the restore adds every list that survives: the newest intact backup's, those that the coordinators and the workers report, and a record in the operator's directory.
  `livestage revoke` writes that record, and so does a refused restore, before the disks are erased.
- **Limit:** a revocation from another directory, or through the API, that no backup and no heard node has. The restore's inputs then equal those of a job without it.
- **Test:** `test_restore_keeps_a_later_revocation`.
- **Cost:** a directory `revoked-JOB_ID` beside the operator's certificate, with one empty file for each entry.
