# Unreachable learners kept a healthy spare from a reclaimed stage

- **Found by** the independent test of the fixes to workers. It was a regression of `2936079`, in no release.
- **Showed as** a lost stage after `drain --deadline 30`. Another stage had one holder and three unreachable learners, and a healthy spare returned 2 s into the drain.
- **Cause:** the draining stage took two of the unreachable learners, and counted as complete until they had stalled for 10 s. The other stage took the spare.
- **Fix:** a stage without a staying holder, whose learners all stalled in their previous copy and have written nothing since, has the priority of a stage without members. It takes one spare that has not stalled, beyond its target.
- **Rejected:** not counting such learners at all. The stage would take further unreachable ones up to its limit of learners, and have no capacity for the healthy spare.
- **Test:** `test_reclaimed_stage_with_unreachable_learners_takes_a_healthy_spare`.
- **Cost:** if those learners do work, the stage's sources serve one more copy.
