# A drain released the holder through which the adjacent stage was reached

- **Found by** a comparison of `drain` with [`safe-to-stop`](safe-to-stop-ignored-adjacent-links.md).
- **Showed as** a release in the simulator, although two of the next stage's three holders reached no other holder.
- **Cause:** a drain probed only its own stage.
- **Fix:** both use `find_dependent_stage`. A probe names only the holders that answered it, so the adjacent stages are probed again when the stage gets a holder, and every 2 s while they depend on the leaver. After the first 2 s, the forecast and the status name that risk. A silent or quarantined leaver does not wait.
- **Test:** `test_holder_through_which_the_adjacent_stage_is_reached_is_released_after_its_replacement`. On real processes, `drain` exited with 1 during the cut, and the release followed its end. Two tests that act as if crashes had followed the probe now also stub its link evidence.
- **Follow-up:** the independent test showed that a neighbor with a faulty executor blocked the drain, and that drains in adjacent stages counted each other's leavers. A neighbor whose probe is overdue no longer counts as working, and the links must also suffice without the neighbors' leavers. `tests/simulation/test_drain_neighbors.py` shows both.
- **Cost:** a release waits for a sync on the holders of up to two more stages.
- **Later:** `--dry-run` reports this risk from the probe that precedes it (`test_dry_run_reports_missing_adjacent_links`). A [slow neighbor](slow-neighbor-skips-link-check.md) counts again.
