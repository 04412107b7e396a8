# A global cache passed `check`, and halted the job

- **Found by** the independent test of models.
- **Showed as** a halt at step 0 with an `lru_cache` outside the layers, and at step 2 with a mask that grows.
- **Cause:** a miss recorded operators that a hit did not, and planning had filled the cache before the trial. A larger mask counted as a replaced value.
- **Fix:** operators on constants in a function that fills a cache are not recorded. The trial starts with empty caches. A larger tensor that starts with the old one's values is an addition, which the repeated step tests.
- **Test:** `test_accepted_model_commits_every_batch[cached_mask]`, `[growing_mask]`, `test_holders_with_and_without_a_cache_entry_agree`.
- **Cost:** in a model with such a function, each operator outside the layers inspects the stack.
