# `safe-to-stop` ignored the links of a slow neighbor

- **Found by** the independent test of the drain fixes.
- **Showed as** no commit for 35 s after an approved stop of the only holder that a neighbor reached, while that neighbor's fsync hung.
- **Cause:** so that a faulty executor [blocks no drain](drain-ignored-adjacent-links.md), a neighbor whose probe was overdue needed no link. `safe-to-stop` used that rule too.
- **Fix:** `safe-to-stop` again refuses without that neighbor's evidence.
- **Test:** `test_slow_neighbor_does_not_make_a_needed_holder_safe_to_stop`.
- **Cost:** it also refuses if the neighbor's executor is faulty and its links work (`test_frozen_executor_in_an_adjacent_stage_blocks_no_stop`).
- **Open:** a drain releases that holder, as in every release (`test_drain_keeps_the_holder_that_a_slow_neighbor_needs`). Both need a heartbeat that reports links before the probe passes, which was not attempted.
