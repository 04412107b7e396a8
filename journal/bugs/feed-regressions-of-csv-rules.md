# New CSV rules dropped a category and refused SQL dates

- **Found by:** The independent test of the fixes, before a release.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 12 of 200 rows of the plan `Fibre Total` were skipped | Only the sample and the preceding row were evidence | The parser's state keeps the labels of data rows, and whether any row lacked its date | `test_label_of_an_earlier_data_row_is_no_subtotal` and the next |
| A subtotal directly after an upgrade was fed | A release's read log lacks the preceding row | The feed stops and names both readings | `test_subtotal_whose_preceding_row_is_unknown_is_refused` |
| SQL dates beside `rop_start`, or beside a `record_id`, were refused | A list of prefixes decided, and a row number counted as an id | Any `*_start` counts if it varies within a series and day. Accepting one that starts at 00:00 was [undone](feed-two-ids-took-peak-start.md). Stated ids take precedence | `test_sql_date_takes_the_clock_time_of_its_row` |
| After `--id-column file`, hourly dated files added no row to any batch | Each file was a series that is too short, and the retained rows stayed trainable | That continuation is refused | `test_file_id_is_refused_if_no_dated_file_has_enough_rows` |

- **Cost:** A table without a required time needs one more check per row. Devices with short dated files need an id column.
