# A renewal kept the private key of every joined worker

- **Found by** an independent test of provisioning.
- **Showed as** HTTP 200 for a key from before the renewal, after "No node accepts an earlier key".
- **Cause:** the worker had its stored key certified by the new authority.
- **Fix:** the new authority certifies no earlier key. The leader asks for a new one, and stores exactly one successor of each key. The worker creates that key only then, since a spare key on its disk would be stolen with the old one.
  It syncs the key before it sends it, so a lost response or a crash locks nobody out.
- **Why the old key is not revoked:** it ends with its authority. An entry would refuse the repeat after a lost response, and 2,000 workers would fill the revocation list.
- **Test:** `test_renewal_replaces_a_joined_key_once_also_if_the_response_is_lost`.
- **Cost:** one more request and one transaction for each joined worker in a renewal.
