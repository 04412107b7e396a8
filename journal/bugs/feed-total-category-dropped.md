# The category `Total` was skipped as a summary

- **Found by** the independent test of the feed's fixes.
- **Showed as** 100 of 300 rows not fed, in a table without a time, or with an optional `end_date`.
- **Cause:** the rule that skips summaries saw a category only in the first row or beside a date, and took an end for a required time.
- **Fix:** without a required time, a label before the sample's last row is a category. If nothing but its label marks a later row, the feed stops and names both readings.
- **Test:** `test_category_in_a_table_without_a_required_time_is_no_summary`, `test_late_total_without_other_evidence_is_refused_until_it_is_declared`.
- **Cost:** such a table needs `--text-column`, or the removal of its summary.
