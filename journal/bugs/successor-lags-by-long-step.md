# A drain's successor lagged by most of a long step

- **Found by** the author of [the first fix for long steps](drain-stalls-long-step.md).
- **Showed as** a stall of 19.1 s in the simulator, with steps of 25 s and a notice of 60 s that arrived 2 s before a commit.
- **Cause:** the successor copied the head at once, and started the running step 23 s after the other holders. Each later step removes at most 4 s of that lag. Real processes showed two further causes. A spare with an old checkpoint replayed a whole step before it knew that a copy was faster. And the watchdog of a new holder, which has measured no step, restarted a usual call after 10 s.
- **Partial fix:** until a worker has measured a step, its watchdog assumes the leader's step time (`test_first_call_is_restarted_only_after_the_usual_step_time`).
- **Failed attempt:** the leader added the learner after the running step's commit, if the deadline left 25 s for the copy, and a stale spare assumed the leader's step time for its replay. The simulated stall fell to between 0.2 and 3.3 s, but the independent test lost a stage whose postponed copy needed 40 s.
- **Second failed attempt:** the deadline also had to leave the copy's time at the lowest measured rate. The independent test lost the stage again, with a spare slower than every measured link.
- **Open:** both are undone, since no rate is known before the copy starts, and a lost stage is worse than this stall.
- **Test:** `test_drain_with_a_notice_of_under_three_steps` is expected to fail. A fix must also pass `test_copy_over_an_unmeasured_link_is_not_postponed`.
- **Rejected without a trial:** copying at once, and again after the commit instead of a promotion. A learner does not bound the retention floor, so its first copy could be useless if both holders stop during the second.
