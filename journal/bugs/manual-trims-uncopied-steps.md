# The manual's order of copy, export and trim deleted steps that no copy had

- **Found by** the independent test of the fix.
- **Showed as** steps in no copy and on no coordinator, if the job committed over 2,048 steps while the copy was verified and replayed.
- **Cause:** the manual exported after the copy, so the trim went behind a step that was newer than the copy's last.
- **Fix:** it exports first. The copy then has every step that the trim deletes.
- **Test:** `test_manual_copies_the_log_between_the_export_and_the_trim`.
