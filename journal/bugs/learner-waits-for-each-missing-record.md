# A learner waited 1 s for each step that the survivor lacked

- **Found by** the independent test of workers.
- **Showed as** 54.1 s without a commit, with a lag of 45 steps.
- **Cause:** the timeout before using the adjacent stages' streams began again in each step.
- **Fix:** while commits wait, a step that follows such a step asks both sources at once.
- **Test:** `test_lagging_survivor_with_a_read_only_disk`.
- **Cost:** none measured.
