# A lone 32-bit counter was refused if load delayed its polls

- **Found by** the independent test of CSV reading, before a release.
- **Symptom:** it was said to hide wraps.
- **Cause:** a late poll gains more under both explanations.
- **Fix:** the poll after a late one must also gain less, which load does not cause.
- **Cost:** none.
- **Test:** `test_polls_that_load_delays_show_no_wraps`.
