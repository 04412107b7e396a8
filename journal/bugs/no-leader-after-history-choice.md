# `history choose` succeeded, but no leader followed

- **Found by:** the independent tests of the coordinators and of backups.
- **Symptom:** After a restore and a successful `history choose`, no coordinator led for 45 s, until a follower restarted.
- **Cause:** The new term's first message lacked the abandoned terms. A follower that applied it before it read the store stayed blocked.
- **Fix:** That message carries the lineage that the takeover stored (`ReplicatedStore.start`).
- **Test:** `test_follower_that_hears_the_new_term_before_it_reads_the_store_counts` in `tests/simulation/test_history_choice.py`.
- **Cost:** None.
