# Two learners of one host keep replacing each other (open)

- **Found by** a sweep of the simulator: seed 5950063 at 28d2213. It passes at 6151249.
- **Showed as** P4: a stage had one holder, and two workers of another host exchanged the learner's role every 20 ms, so no copy ended.
- **Suspected cause:** the [replacement of learners that start no copy](unreachable-spares-delay-recovery.md) takes back the learner that it has just retired.
- **No fix was attempted.**
- **Test:** `test_learners_of_one_host_do_not_replace_each_other`, expected to fail.
