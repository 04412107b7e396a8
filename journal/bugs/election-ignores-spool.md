# No coordinator led while the newest steps were only spooled

- **Found by** the independent test of [the spool](log-copy-stops-commits.md).
- **Showed as** no leader, and a false "acknowledged data is missing", after the leader crashed while another coordinator refilled its log. It lasted until that copy ended.
- **Cause:** a spool counted toward archiving, but not in an election, and only its owner could read it.
- **Fix:** one rule, `find_last_consecutive_step`: a step is available if the live logs and spools reach it without a gap. The election, the limit of archiving and the status use it. Heartbeats list all spooled ranges, also those from before a restart. A coordinator reads a peer's spool if no live log has its next step, so those steps get a second copy at once. The hash chain verifies them as it does a peer's log.
- **Test:** `tests/simulation/test_spooled_steps.py`, which also shows that a gap in the spool still prevents commits.
- **Cost:** one heartbeat field.
