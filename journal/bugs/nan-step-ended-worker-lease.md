# After a step with a NaN loss, an idle job's workers served no state

- **Found by** the independent test of the revocation lease.
- **Showed as** an export and a copy that got no data, 20 s after the step.
- **Cause:** a repeated view renewed the lease only if it equalled the last one, and a view with a NaN equals none.
- **Fix:** a repetition is recognized by its sender, term and sequence number.
- **Cost:** none.
- **Test:** `test_repeated_view_with_a_nan_renews_the_lease`.
