# An upgrade from ac6e081 quarantined a healthy holder

- **Found by** the independent test of upgrades.
- **Showed as** "computed a wrong result" for the head, in 4 of 4 upgrades of a job with a convolution.
- **Cause:** a holder first repeats a committed step with the current arithmetic, and voted for that result before it tried the earlier release's.
- **Fix:** if several releases can have committed a step, a holder votes for it only once it has the committed result.
- **Test:** `test_holder_votes_for_a_legacy_commit_only_with_its_result`.
- **Cost:** until such a job has a revision, a holder that miscomputes an already committed step repeats it, and is not quarantined for a vote.
