# An update failed if the old options no longer constructed the model

- **Found by** the independent test of the [check for stale caches](update-keeps-stale-cache.md). No release had it.
- **Showed as** "No such file or directory", in an update that gave an option the new path of a moved file.
- **Cause:** the check constructed the old model outside its handler of model errors.
- **Fix:** the handler covers the construction and the example batches.
- **Test:** `test_update_is_accepted_if_the_old_options_name_a_missing_file`.
- **Cost:** such an update is not checked for stale caches.
