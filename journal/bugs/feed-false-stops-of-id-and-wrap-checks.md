# The id and wrap checks stopped correct files

- **Found by** the independent test of CSV reading, before a release.
- **Symptom:** a counter with a reset or outage at a label's change, overlapping exports with revised rows, and a 32-bit counter whose polls load delays were refused.
- **Cause:** raw counter values were compared as levels, agreeing rows were no evidence, and any slope on lateness counted as wraps.
- **Fix:** rates are compared, mostly agreeing files are one series, a 64-bit counter overrides lateness, and the slope has a limit.
- **Test:** `tests/forecasting/test_false_stops.py`.
