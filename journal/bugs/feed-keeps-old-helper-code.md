# A feed kept old code that the model imports

- **Found by** the independent test of the feed.
- **Showed as** 50 of 50 rows with the old scale, after an update of a module beside the model, or to a new submodule whose base class had changed.
- **Cause:** only the model's own digest was compared. For a new class, that was the digest of the new files, although the old modules were loaded.
- **Fix:** a running process compares each revision's code and libraries with those of the revision that it has loaded. At the start, it also compares the libraries that have no version.
- **Test:** `test_update_that_the_process_cannot_follow_rejects_no_row`, `test_feed_refuses_to_start_with_another_helper_module`.
- **Cost:** an update of a library stops a running feed, until its restart.
