# Some six-digit dates were read in another notation

- **Found by** the independent test of the fixes of the feed's times.
- **Showed as** a first forecast in 2013 for the months `190101` to `201201`, and in 2010 for the days `201001` to `201030`. Days of 2008 were an index. With one time of 0, 120 days had 241,012 slots. These files were also misread before 9b99776.

| Cause | Fix | Test in `tests/forecasting/test_time_notations.py` |
|---|---|---|
| Numbers below 100,000 were never `YYMMDD` | They are if they have a calendar's jumps, unless they are also spreadsheet days. `--date-order ymd` decides that case | `test_dates_with_a_short_year_equal_their_long_form` |
| `YYYYMM` was tested first | One month a year, only in 1901-1912 and 2001-2012, is no `YYYYMM` | The same, and `test_numbers_that_resemble_short_dates_keep_their_notation` |
| Placeholders were omitted only beside Unix times. `YYYYMM`, `YYYYWW` and spreadsheet days had the same fault | A minority of times up to 0 is omitted if the other times are dates | `test_placeholder_among_date_numbers_is_omitted`, `test_index_keeps_its_row_at_0` |

- **Open:** `201001` to `201030` are the days of October 2020, or the first 30 weeks of 2010. `40601` to `40630` and `40701` to `40731` are two months of 2004, or two campaigns of 2011 in spreadsheet days. The numbers are equal, and the manual promises weeks and spreadsheet days, so neither is refused (`test_short_dates_that_fit_another_notation_equal_their_long_form`, an expected failure). A longer series of 2002 to 2007 is very unlikely to be spreadsheet days, but only a threshold would say so, and none was tried. Dates of 2000 alone have at most four digits, and remain an index.
- **Cost:** a feed of such a file that an unreleased build started [stops at the upgrade](version-5-log-has-other-time-rules.md). On real processes, feeds that each of the three releases had started continued, with dates of 2008 and with a placeholder.
