# A drain waited for a slow spare beside fast ones, and lost its stage

- **Found by** an independent test of placement.
- **Showed as** `stage_lost` after 60 s of notice, with two idle spares that needed 10 s. After a crash, commits also waited for 38 s for a learner's slow replay.
- **Cause:** a learner counted as slow only while its stage had one holder, and only by the rest of its copy.
- **Fix:** [one rule](../slow-learners.md) compares its copy and replay with the stage's deadline, and the stage then tries another server.
- **Test:** `test_drain_replaces_learners_with_slow_links` and `test_commits_do_not_wait_for_a_slow_replay_beside_a_spare` in `tests/simulation/test_drain_plans.py`.
- **Cost:** a notice that is too short for every server now also starts copies to further spares.
