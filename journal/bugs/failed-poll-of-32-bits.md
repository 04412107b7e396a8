# A failed poll of 2^32 - 1 becomes a spike

- **Found by** the independent test of clients.
- **Showed as** an increase of 4.2e9 in a series of about 1e6 a poll.
- **Cause:** only 0, -1 and 2^64 - 1 mark a failed poll. The step up to 2^32 - 1 counts as an increase.
- **Open:** no fix was tried, for lack of time. A counter can have that value, and a new gap would change the batches that a restarted feed must reproduce.
- **Test:** `test_failed_poll_in_an_unsigned_32_bit_field_is_a_gap` is expected to fail. It passes with -1.

The design in [A series is a set of observations](../series-store.md) has since replaced this code and its test.
