# `history carry-over` stopped halfway against a leader of 5548648

- **Found by** the independent test of the fleet's tools.
- **Showed as** "predecessor_job_ids = []" and exit code 1 at the first skipped batch, with no remedy. The later batches were not submitted.
- **Cause:** passing over a sequence number needs a request that this leader refuses. The changelog requires this version on all nodes for the command.
- **Fix:** before it submits a history's batches, the command tries that request if it will need it, and otherwise says to upgrade the coordinators. It still does not work with that leader.
- **Test:** `test_carry_over_submits_nothing_if_an_earlier_leader_would_refuse_a_part`.
- **Cost:** one transaction.
