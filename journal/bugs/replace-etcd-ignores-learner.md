# `--replace-etcd` could not replace a learner

- **Found by:** the independent test of the operator's tools.
- **Symptom:** A replacement was interrupted before the promotion, and the member's data was emptied again. Every repeat then timed out.
- **Cause:** The command selected only voters for removal.
- **Fix:** It also removes a learner that has started once and does not answer. A learner that answers is promoted, as before.
- **Test:** `test_repeated_replacement_promotes_a_running_learner_and_replaces_an_erased_one` in `tests/provisioning/test_etcd_membership.py`.
- **Cost:** A repeat while an intact learner is stopped asks to empty its data again.
