# Holders disagreed about a stale buffer during an upgrade

- **Found by** the independent test of the [fix for stale buffers](legacy-update-leaves-stale-buffer.md). No release had it.
- **Showed as** a quarantined healthy holder and a log that did not replay, after an update while two of three workers ran the unreleased `6151249`. Workers of `5548648` refuse such an update.
- **Cause:** the revision had the job's first options in a new field of the manifest, which older workers ignore.
- **Fix:** that fix is undone. A job key, which older workers refuse, was not tried: older coordinators cannot decode it either.
- **Test:** none in CI, since it needs both versions. On real processes, the holders agreed and the log replayed.
- **Cost:** the stale buffer was a known issue again until `compute_version` 3: `test_update_corrects_a_buffer_that_a_legacy_update_left_stale`.
