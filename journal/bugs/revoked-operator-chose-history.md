# A revoked operator chose the history of a restored coordinator

- **Found by** the independent test of the operator's tools.
- **Showed as** exit code 0 of `history choose`, which discarded 10 committed steps.
- **Cause:** only the coordinators kept the revocation list on disk, so an old image undid it.
- **Fix:** workers store the list with a keyed tag. A coordinator asks for a list that it does not know, enforces it if the tag is authentic, and as the leader stores it again. With an empty disk it has no key, and refuses what most workers list.
- **Cost:** a new file on workers, and two message types that only upgraded nodes receive.
- **Test:** `test_revoked_operator_chooses_no_history`.
