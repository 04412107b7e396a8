# Mostly missed polls doubled the interval

- **Found by** the independent test of CSV reading, as a lead.
- **Symptom:** with half the polls missing, 300 s was read as 577 s.
- **Cause:** the median difference was a multiple of the interval.
- **Fix:** the shortest common difference is the interval if the others are its multiples, and rarer.
- **Cost:** a `--steps` run that an earlier release began on such data gives other batches, and needs a new producer.
- **Test:** `test_mostly_missed_polls_keep_the_interval`.
