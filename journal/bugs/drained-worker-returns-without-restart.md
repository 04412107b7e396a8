# A released server returned to service without a later restart

- **Found by:** the independent test of the operator's tools.
- **Symptom:** A worker that had restarted behind a dropped link became a holder after `drain` had called it safe to take.
- **Cause:** Every new registration counted as a restart after the release.
- **Fix:** A registering worker reports its uptime, and only a start after the release or the deadline ends a drain. Draining a released worker renews its release.
- **Test:** `simulation/test_released_servers.py`.
- **Cost:** Heartbeats have the trailing field `uptime_s`. If the leader's clock is set back, a restarted worker can need `uncordon`.
