# An idle counter's first burst stopped the feed

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** All leading zeros became gaps.
- **Fix:** They stay zeros, and a series of only gaps is not drawn.
- **Test:** `test_first_burst_of_an_idle_counter_is_fed`.
