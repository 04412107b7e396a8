# A shortened poll interval was read as repeats

- **Found by** the independent test of clients, before a release.
- **Symptom:** after a change from five minutes to one, 150 Mbps was forecast as 42 Mbps.
- **Cause:** the whole run of faster polls counted as the repeats of one poll.
- **Fix:** most repeats must follow their poll within half a period.
- **Cost:** none.
- **Test:** `test_shortened_interval_of_most_polls_is_the_interval`.
