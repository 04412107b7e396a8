# A repeated resubmit reported an omitted batch as accepted

Found by the independent test of the fix. `log resubmit --accept-loss` passed over a damaged batch. A repeat with intact directories printed
"accepted all 5 remaining batches" and exited with 0, but the job had 4.
The repeat continued from each producer's last sequence number, and did not know which earlier numbers have no step.
`/v1/producer` now returns those as `inherited_ranges`, and the repeat fails with the steps and the remedy, unless it has `--accept-loss`.
Test: `test_repeated_resubmission_reports_a_batch_that_an_earlier_one_omitted` in `tests/client/test_batch_selection.py`.
