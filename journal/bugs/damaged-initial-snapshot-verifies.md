# A damaged initial snapshot passed every check

- **Found by** the independent test of backups.
- **Showed as** `log verify` and `log copy` that succeeded, and `replay` and `recover` that failed.
- **Cause:** nothing read the file before a replay.
- **Fix:** the manifest has its checksum. Coordinators scrub and repair it, `verify` checks it, and downloads try each coordinator. For an earlier release's job the state digests, a comparison of the copies, or the model check it.
- **Test:** `test_verify_fails_unless_replay_succeeds`, `test_scrub_repairs_the_initial_snapshot_only_from_an_intact_file`.
- **Cost:** both files of a coordinator are read at each start and each scrub, and `log verify` downloads one from each.
- **Second fix:** in an earlier release's job, equal damage to every copy of a weights-only file passed. `log verify` now builds version 0 from the file of each coordinator and of a copy, which imports PyTorch and takes a stage's memory: `test_verify_fails_if_every_initial_snapshot_has_the_same_damage`.
- **Open:** only the digests of version 0 cover that file, and they need the model. So coordinators, `log copy` and a host without the model miss the damage: `test_equal_damage_to_every_initial_snapshot_is_found_without_the_model`.
- **Why no check without the model can find it:** a released weights-only file has no digest, and the manifest has only D, the digest of the state that the model builds from the file.
  In job A, file F gave D, and damage has turned every copy into G. In job B, the file was always G, and the model's loading code overwrites the changed value, which also gives D.
  The files, the logs and the workers' states are equal. The manifests differ only in the hash of the model's code, which says nothing without that code. A must fail and B must pass.
  Comparing the file with a holder's version 0 would therefore reject B, and that version is gone once the job trains.
