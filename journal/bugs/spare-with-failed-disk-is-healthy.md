# A spare with a read-only disk was reported as healthy

- **Found by** an independent test of the core.
- **Showed as** exit code 0 of `status --check` and `drain --dry-run`, followed by a drain that no server could take.
- **Cause:** leaving a stage cleared the worker's disk errors, and a failed write of a witness was not reported.
- **Fix:** after either, a worker without a stage syncs a probe file every second, and reports its error until it succeeds.
- **Test:** `test_spare_reports_a_read_only_disk_until_it_is_writable`.
- **Cost:** none with a working disk. The probe has one byte, so it does not show whether a state fits.
