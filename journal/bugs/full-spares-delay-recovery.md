# Spares with full disks delayed a healthy one

- **Found by** the independent test of workers.
- **Showed as** 61.6 s without a commit with three full spares, and 44.8 s with a nearly full one.
- **Cause:** learners with disk errors counted toward the limit of learners, and their repeated copies were never deferred.
- **Fix:** with one holder left, they do not count, and they wait while another learner can copy.
- **Test:** `test_crash_with_three_full_spares`, `test_crash_with_a_nearly_full_spare`.
- **Cost:** none measured.
