# `safe-to-stop` ignored the links of a slow neighbor

- **Found by** the independent test of the drain fixes.
- **Showed as** no commit for 35 s after an approved stop of the only holder that a neighbor reached, while that neighbor's fsync hung.
- **Cause:** so that a faulty executor [blocks no drain](drain-ignored-adjacent-links.md), a neighbor whose probe was overdue needed no link. `safe-to-stop` used that rule too.
- **First fix:** `safe-to-stop` refused without that neighbor's evidence. It then also refused if the neighbor's executor was faulty and its links worked, and a drain still released the needed holder.
- **Fix:** a worker polls the adjacent stages first, and reports the answers before its sync and its ping. All commands use one rule: two hosts of each adjacent stage are ready and linked, or no holder loses its last link.
- **Test:** `test_slow_neighbor_does_not_make_a_needed_holder_safe_to_stop`, `test_drain_keeps_the_holder_that_a_slow_neighbor_needs`, `test_frozen_executor_in_an_adjacent_stage_blocks_no_stop`.
- **Cost:** a probe takes one more round trip, and a heartbeat has two more fields.
