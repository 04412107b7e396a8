# A drain's successor lagged by most of a long step

- **Found by** the author of [the first fix for long steps](drain-stalls-long-step.md).
- **Showed as** a stall of 19.1 s in the simulator, with steps of 25 s and a notice of 60 s that arrived 2 s before a commit.
- **Cause:** the successor copied the head at once, and started the running step 23 s after the other holders. Each later step removes at most 4 s of that lag. Real processes showed two further causes. A spare with an old checkpoint replayed a whole step before it knew that a copy was faster. And the watchdog of a new holder, which has measured no step, restarted a usual call after 10 s.
- **Fix:** if the lag would exceed 4 s, the leader adds the learner after the running step's commit. It does so only if one holder stays, the step is at most a quarter late, and the deadline leaves 25 s for the copy. Until a worker has measured a step, its watchdog assumes the leader's step time. So does its choice of a copy, during a drain with steps of over 5 s.
- **Test:** `test_drain_with_a_notice_of_under_three_steps`, `test_first_call_is_restarted_only_after_the_usual_step_time`. With the notice at six points of the step, the simulated stall was 0.2 to 3.3 s.
- **Follow-up:** the independent test lost a stage whose postponed copy needed 40 s. The deadline must now also leave the copy's time at the lowest measured rate, or at 1 Mbps (`test_copy_over_an_unmeasured_link_is_not_postponed`). The stall thus remains for a large stage until a link is measured.
- **Cost:** the copy starts up to one step later. The copy's own duration remains as a lag, for which the notice must allow one step for each 4 s.
