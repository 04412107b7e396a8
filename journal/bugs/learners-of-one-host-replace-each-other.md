# Two learners of one host kept replacing each other

- **Found by** a sweep of the simulator: seed 5950063 at 28d2213. No release has the bug.
- **Showed as** P4: a stage had two holders on one host. Its two learners on another host retired and returned every 20 ms, so no copy ended.
- **Cause:** two rules disagreed. Placement moved a learner to a smaller stage, since its host had another. The retirement rule cancelled
  that move, since the stage lacked a second host. Each cancellation starts a new epoch, which restarts the copy. The replacement of learners
  that start no copy, which was suspected, had no part in it.
- **Fix:** both rules use `Roster.is_retirement_blocked`, so placement starts no retirement that the same roster would cancel. Every other
  retirement from a stage with state already requires holders on two hosts, or is of a worker that refuses the job.
- **Tests:** `test_learner_moves_only_if_its_stage_can_confirm_the_retirement` and `test_learners_of_one_host_do_not_replace_each_other`.
- **Cost:** none. Such a move could not end before the promotion of a learner.
