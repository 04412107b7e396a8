# `YYYYWW` times continued to week 60

- **Found by** the independent test of clients and input files.
- **Showed as** forecast times up to 202460. Each turn of a year was also a gap of 48 slots.
- **Cause:** the numbers were read as an index.
- **Fix:** they become the Mondays of ISO weeks, as `YYYYMM` becomes a month's first day. A week 0 or 53 of another calendar gets its own slot.
- **Test:** `test_week_numbers_continue_in_the_next_year`.
- **Cost:** a true index that lies entirely within a range such as 202400 to 202453 is read as weeks.
