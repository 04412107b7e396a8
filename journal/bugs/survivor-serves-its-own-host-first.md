# A stage's only holder served a learner on its own host first

- **Found by** a sweep of the simulator: seed 3940084 at 6151249.
- **Showed as** P4: commits waited for two copies in turn.
- **Cause:** the leader defers all copies but one, and chose that one without regard to hosts. A second copy on one host completes no quorum.
- **Fix:** learners on other hosts rank first, unless their copies are slow.
- **Test:** `test_only_holder_serves_a_learner_on_another_host_first`. The seed passes.
- **Cost:** none.
