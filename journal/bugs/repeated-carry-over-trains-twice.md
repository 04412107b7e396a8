# A repeated carry-over trained on renumbered batches twice

Found by the independent test of the fix. Release 5548648 had carried 9 batches over as `carried-over`, and left their own sequence numbers
free. After an upgrade and a trim, the repeat that the changelog advises submitted all 9 again.
Without a common step in both logs, a free sequence number counted as proof that the job lacked the batch.
Now a batch is also compared with the job's `carried-over` steps. If a trim may have deleted such a step, the batch is reported and not submitted.
Test: `test_carry_over_repeats_no_batch_that_an_earlier_release_renumbered` in `tests/client/test_batch_selection.py`.
Cost: a job that has trimmed an unrelated carry-over, and all steps from before the abandoned history's end, also gets that report.
