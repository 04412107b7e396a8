# 24-Jun-14 was always read with the day first

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** The form had one reading.
- **Fix:** A last number that advances like a day needs `--date-order`.
- **Test:** `test_two_digit_year_before_a_month_name_is_no_day`.
