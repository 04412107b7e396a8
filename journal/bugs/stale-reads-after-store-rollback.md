# A deposed leader answered reads after the store was rolled back

- **Found by** the review of admitted limits, and reproduced by the independent test of coordinators.
- **Showed as** a status with head 10 after step 20 was committed.
- **Cause:** status, commit reads, a producer's last sequence number and sequence conflicts confirmed the term only with the store.
- **Fix:** a majority of coordinators confirms it too. For status and commits, all holders and learners of one stage can do so instead, since a successor needs one of them to commit, unless an operator recovers that stage from the log. So status still reports a lost majority.
- **Test:** `test_majority_refuses_a_deposed_leader_whose_term_a_restored_store_confirms`, `test_members_of_a_stage_confirm_the_commits_without_a_majority`.
- **Cost:** one more round trip for each such read. Without a majority, the last sequence number is unavailable, and so is the status unless one stage is whole and upgraded.
