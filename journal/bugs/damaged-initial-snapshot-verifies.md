# A damaged initial snapshot passed every check

- **Found by** the independent test of backups.
- **Showed as** `log verify` and `log copy` that succeeded, and `replay` and `recover` that failed.
- **Cause:** nothing read the file before a replay.
- **Fix:** the manifest has its checksum. Coordinators scrub and repair it, `verify` checks it, and downloads try each coordinator. For an earlier release's job the state digests, a comparison of the copies, or the model check it.
- **Test:** `test_verify_fails_unless_replay_succeeds`, `test_scrub_repairs_the_initial_snapshot_only_from_an_intact_file`.
- **Cost:** both files of a coordinator are read at each start and each scrub, and `log verify` downloads one from each.
- **Open:** in an earlier release's job, equal damage to every copy of a weights-only file passes: `test_verify_fails_if_every_initial_snapshot_has_the_same_damage`.
