# A slow producer's old batch could not be compared

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** The search ended after 20,000 records.
- **Fix:** It continues in further reads.
- **Test:** `test_old_batch_of_a_slow_producer_is_compared`.
