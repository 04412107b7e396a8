# A log copy omitted steps that the next trim deleted

- **Found by** the independent test of backups.
- **Showed as** 560 of 4,620 steps in no copy, although a copy preceded each trim.
- **Cause:** the copy of a trimmed log started at the base snapshot's segment, not at the log's first step.
- **Fix:** it has every step of the leader's log, and reads the oldest first.
- **Test:** `test_trimmed_log_verifies_replays_and_reaches_an_empty_coordinator`.
- **Cost:** up to 2,304 more steps in a copy.
