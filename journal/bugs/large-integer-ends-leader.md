# An integer of 2**64 in a request ended the leader

- **Found by** an independent test with mutated requests.
- **Showed as** `OverflowError` in each leader that got the `POST /v1/predecessors`.
- **Cause:** two fields had no upper bound, and MessagePack has 64-bit integers.
- **Fix:** the parser refuses such an integer in any field of any JSON request, outside a manifest, which stays JSON.
- **The same mistake:** valid requests could grow `inherited_producers` beyond a transaction's limit, which is an invariant, and store digests and names of any length. Those are refused too.
- **Test:** `test_bad_requests_name_the_field_and_change_nothing`, `test_inherited_sequence_numbers_that_fit_no_transaction_are_refused`.
- **Cost:** the inherited sequence numbers of all producers are limited to 512 KiB.
