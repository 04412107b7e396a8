# A short silence locked out a node that awaited its reissued files

- **Found by** an independent test of reissues.
- **Showed as** "Degraded: commits wait for a second holder", until the new files were copied, after `init --reissue` of a holder and a pause of 2.5 s. A restarted coordinator stayed outside in the same way.
- **Cause:** the leader revoked a [replaced key](obsolete-keys-need-a-copied-file.md) as soon as its node was not live, which one second of silence causes.
- **Fix:** silence ends the key only during `init --update` or `change-coordinators`, as for a lost disk. Afterwards, it ends when the node presents another key, or leaves its stage.
- **Test:** `test_silence_ends_a_reissued_key_only_during_an_update`.
- **Cost:** a coordinator that stops after the command keeps its old key until it returns with new files, or the command is repeated. `revoke` is the command for a stolen key.
