# `log verify` failed during a trim

- **Found by:** The independent tests, as a lead.
- **Symptom:** "first_step is 31, but the log starts at step 257", or "the segment file is absent", for an intact log.
- **Cause:** The range of steps was read once, and a trim deleted its start.
- **Fix:** An error counts only if the first step and the base snapshot are unchanged. Otherwise that log is verified again, in up to five attempts. Two logs are not compared at a step that one has since trimmed.
- **Test:** `test_trim_during_the_verification_is_no_damage_and_hides_none` in `tests/client/test_log_verification.py`.
- **Cost:** One more request for each log.
