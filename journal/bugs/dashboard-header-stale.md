# The dashboard's header counted silent coordinators

- **Found by** the independent test of operator tools.
- **Showed as** 3/3 while none answered.
- **Cause:** a failed request left the header unchanged.
- **Fix:** it says that no leader answers.
- **Test:** `test_header_counts_no_coordinator_without_status`.
