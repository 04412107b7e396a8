# A notice for a learner discarded its copy, although the holders left earlier

- **Found by** an independent test of placement.
- **Showed as** `stage_lost` when three waves of servers got 30 s of notice, 9 s apart. A draining holder that was demoted after a link drop was released in the same way.
- **Cause:** every draining learner of a stage with two live holders was retired, whatever the deadlines.
- **Fix:** `extends_quorum` keeps and promotes one whose deadline follows the time at which its stage would have fewer than two holders. Its copy goes first if it can still serve a whole copy afterwards.
- **Test:** `test_stage_passes_through_learners_that_get_a_later_notice` and `test_draining_holder_with_the_last_deadline_returns_after_a_link_drop` in `tests/simulation/test_drain_plans.py`.
- **Cost:** such a learner is released with the holders, and no longer at once.
