# An event timed a condition from its detection

- **Found by** the independent test of operator tools.
- **Showed as** 44 s for a stall of 52 s.
- **Cause:** the timeout was not counted.
- **Fix:** a condition has `elapsed_s`.
- **Test:** `test_ended_event_has_full_duration`.
