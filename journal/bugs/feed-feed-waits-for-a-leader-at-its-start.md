# A feed that started without a leader exited

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** Its client had a timeout of 30 s.
- **Fix:** The client has `--timeout`.
- **Test:** `test_feed_waits_for_a_leader_at_its_start`.
