# An update to a new model class made the feed discard rows

- **Found by** the independent test of the feed.
- **Showed as** 90 of 200 rows of a stream lost.
- **Cause:** the error of importing or constructing the new model was taken for an error of the batch's rows, which were marked as rejected.
- **Fix:** each such error is a `ModelCodeError`, which rejects no row.
- **Test:** `test_update_that_the_process_cannot_follow_rejects_no_row`.
- **Cost:** none.
