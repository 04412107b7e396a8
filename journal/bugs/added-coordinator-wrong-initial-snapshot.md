# An added coordinator got another initial snapshot

- **Found by** the independent test of coordinators.
- **Showed as** a log that verified and did not replay, after an export had replaced the file at the job's path.
- **Cause:** `init --update` copied whichever file was at that path.
- **Fix:** it takes a checked copy from the node directories, or from the path if the manifest can confirm it, and otherwise refuses before it writes.
- **Test:** `test_added_coordinator_never_gets_a_replaced_initial_snapshot`.
- **Cost:** an earlier release's job from a weights-only file needs a coordinator's copy under `nodes/`.
