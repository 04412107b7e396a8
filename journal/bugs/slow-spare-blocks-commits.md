# Commits waited for a slow spare beside a fast one

- **Found by** the independent test of workers.
- **Showed as** 65.6 s without a commit after one crash.
- **Cause:** any progress kept a learner first.
- **Fix:** a copy that still needs over 25 s after 3 s of measurement pauses while another spare is measured. The one that ends first continues. Parallel copies would halve the rate if the source is the limit.
- **Test:** `test_crash_with_a_slow_spare`.
- **Cost:** if the holder's own link is the limit, up to two trials of about 3 s each are in vain.
