# An export timed out while it waited for a copy

- **Found by** the author of [the fix that makes it wait](export-restarts-copy.md).
- **Showed as** "no progress for 60.0 s" during a copy of 120 s, with `max_disk_mb` below four states.
- **Cause:** the holder ignored the request, so the exporter could not tell waiting from an outage.
- **Fix:** the holder answers with an offer of the copy's older version, which restarts the exporter's timeout. Earlier clients ignore such an offer. The wait ends with the learner's lease.
- **Test:** `test_export_ends_during_a_slow_copy`. On real processes, an export ended after 89 s.
- **Cost:** the export keeps its pins in the other stages for that long.
