# Repeated or late polls gave a wrong interval

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** The interval was the median time between rows.
- **Fix:** Regular repeats and cyclic lateness are measured over their cycle.
- **Test:** `test_irregular_polls_keep_the_interval`.
