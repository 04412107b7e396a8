# Midnight rows took the time of another column

- **Found by** the independent test of clients, before a release.
- **Symptom:** `peak_time`, `busy_hour` and `local_time` moved the rows at 00:00:00.
- **Cause:** such a time counted as an SQL date, which any column of clock times completed.
- **Fix:** only a column named like the time of day completes it. Holding rows back until the date changes would delay a live feed by a day, so a local `hour` beside `date` needed [another rule](feed-midnight-beside-local-hour.md).
- **Cost:** an SQL date beside a clock column of another name is refused, as in earlier releases.
- **Test:** `test_midnight_takes_no_other_clock_time`.
