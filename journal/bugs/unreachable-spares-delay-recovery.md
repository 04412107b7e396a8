# Spares that reached no holder delayed a healthy one

- **Found by** the independent test of the core.
- **Showed as** 61.5 s without a commit after one crash, with three spares that reached only the coordinators.
- **Cause:** each such learner stalled after 10 s, and three stalled learners blocked a fourth until the first failed after 60 s.
- **Fix:** while commits wait for a copy that a holder could serve, a learner without a checkpoint has 2 s to find a source. The stage then gets another, and the first keeps trying. Stalled learners that have received nothing do not count toward the limit. If three of them reach other workers, the holder can be the cause, so only spares are added.
- **Test:** `test_crash_with_three_spares_that_start_no_copy`, also with hung disks. The outage on real processes fell to 7.7 s.
- **Cost:** each such spare still costs 2 s. A survivor that no worker reaches makes every spare its learner. The independent test lost a reclaimed stage that way, so a drain frees all but one of them (`test_drain_takes_the_learners_of_an_unreachable_survivor`).
