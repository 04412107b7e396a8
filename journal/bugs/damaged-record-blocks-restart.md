# One flipped bit in a single coordinator's log lost a stage

- **Found by** the independent test of coordinators.
- **Showed as** a lasting `stage_lost` after a restart with intact workers. `recover` failed too.
- **Cause:** a restarting holder needs every commit record since its checkpoint, and the log had the only copy.
- **Fix:** a single coordinator keeps a second copy of its segments in `log-mirror/`, and repairs from it. The scrub builds and repairs the mirror, also for an existing log.
- **Test:** `test_log_is_repaired_from_its_mirror`.
- **Cost:** twice the log's disk space and written bytes, but no further sync. The mirror is deleted when space runs short.
