# A killed join left the token's key on the worker's disk

- **Found by** an independent test of provisioning.
- **Showed as** `credentials/tmp*/node.pem`, on a server that is later returned.
- **Cause:** OpenSSL reads keys only from files, and the join wrote a temporary one.
- **Fix:** anonymous memory files. A start deletes what an earlier version left.
- **Test:** `test_join_writes_no_token_to_the_disk`.
- **Cost:** none.
