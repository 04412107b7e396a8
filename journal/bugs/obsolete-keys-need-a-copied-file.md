# Reissued and removed keys worked until a file was copied by hand

- **Found by** reading the manual.
- **Showed as** HTTP 200 for the old key after `init --reissue` or a removal.
- **Cause:** `init` wrote only files.
- **Fix:** `init --update` and `change-coordinators` send the keys to the leader, and return once every node refuses them. The file remains for a job that does not run, and for a restore.
- **Rejected:** revoking all keys at once. The command precedes the copy of the new files, so a reissue of two coordinators, or of a stage's holders, would stop the job.
  The store keeps such keys instead. The leader revokes a replaced one when its node is [silent during the command](link-drop-revokes-reissued-key.md), leaves its stage, or presents another key to a handshake, which it tries every 3 s.
  The key of an open connection would not do, since a connection outlasts a reload of the files.
- **Tests:** `test_operator_and_its_tokens_end_without_a_copied_file`, `test_keys_in_service_end_by_themselves_after_a_restart_of_the_leader`, `test_too_many_obsolete_keys_are_refused`.
- **Cost:** metadata store version 5. An update of a fleet that does not answer takes 5 s longer. A reissued client is refused until it has its new files.
