# A feed of an unreleased build stops at an upgrade

- **Found by** the independent test of the feed's fixes.
- **Showed as** "batch 13 is not the one" for `YYMMDD` dates and an elapsed time, and "the first 150 rows differ" for an offset in minutes. Feeds of the releases continue.
- **Cause:** b2e216a and 9b99776 changed the rules for times within read log version 5, which no release writes. So did [the later rules for six-digit dates and placeholders](six-digit-dates-read-as-other-notation.md).
- **Not undone:** the old rules misread these files silently in plain use. The stop is a refusal, and repeats and skips no row.
- **Rejected, not tried:** skipping the comparison of the last batch removes a check from every such feed, and an elapsed time would continue with misread retained times. A version 6 would tell the logs apart, but is a new stored format for builds that were never released.
- **Test:** `test_read_log_of_version_5_continues_with_new_rules` in `tests/forecasting/test_time_notations.py`, an expected failure.

The design in [The feed's position and the identity of files](../feed-identity.md) has since replaced this code and its test.
