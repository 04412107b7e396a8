# A joined worker that missed the end of a renewal never returned

- **Found by** an independent test of joins.
- **Showed as** a worker that stayed offline with a new token, after it had fetched the files of the first `renew` and missed the others.
- **Cause:** it used its token only if it refused the coordinator's certificate, or got an error response. It already trusted the new authority, and the coordinator's refusal of its key is a reset, as in an outage.
- **Fix:** if no coordinator answers, and the token does not list the authority of the worker's key, the worker joins with the token.
- **Rejected:** using the token after any reset. Each outage could then replace a valid key, and lengthen the revocation list.
- **Test:** `test_worker_that_missed_the_end_of_a_renewal_joins_with_a_new_token`.
- **Cost:** none.
