# `revoke` returned while a cut-off coordinator still served the name

- **Found by** the review of revocations.
- **Showed as** up to 25 s of access after the command.
- **Cause:** it waited only for the transaction.
- **Fix:** it waits until every coordinator and member reports the tag of the new list, or until their leases have ended.
- **Cost:** it takes 25 s while one of them does not answer.
- **Test:** `test_cut_off_follower_refuses_operator_once_revoke_returns`.
