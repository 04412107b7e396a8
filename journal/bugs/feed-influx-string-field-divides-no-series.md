# An InfluxDB string field split a series

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** The `#group` annotation was skipped.
- **Fix:** Text outside the group key is no tag.
- **Test:** `test_influx_string_field_divides_no_series`.
