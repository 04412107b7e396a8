# Each export restarted a copy

- **Found by** the independent test of workers.
- **Showed as** nine restarts and no release in 80 s, with `max_disk_mb` below four states.
- **Cause:** without space for a spill, the older pin was dropped, whoever held it.
- **Fix:** an export that needs a further image then waits for the copy.
- **Test:** `test_drain_with_a_disk_limit_and_exports`.
- **Cost:** such an export starts after the copy, and fails if that takes longer than its timeout.
