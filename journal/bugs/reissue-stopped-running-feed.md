# A reissue stopped a running feed that had its new key

- **Found by** the independent test of the certificate fixes.
- **Showed as** `livestage feed` exiting with `certificate 'feed' is revoked` after 2 of 20 batches. `5548648` submitted all 20.
- **Cause:** the feed's open connection still used the old key, and the new revocation of obsolete keys answered it with 403, which a client does not retry.
- **Fix:** a connection whose key becomes obsolete after an authorized request is closed without a response. The client reconnects with its current files, and gets 403 only if those are obsolete too.
- **Test:** `test_connected_client_continues_only_with_its_reissued_key`.
