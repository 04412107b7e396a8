# A cache keeps its values when an update changes its option (open)

- **Found by** the developers, as a limit of an earlier fix.
- **Showed as** a lazily filled table that still had the old gain after the update.
- **Cause:** an attribute that a step has created continues as trained state.
- **Tried and undone:** reading the class's source for blocks that fill attributes from settings and shapes alone, and dropping those attributes if no other code writes them and a build with the old options has another setting.
  The independent test of that fix lost a moving average that a helper function updates in place (9.85 became 0.10). With every alias followed, an average that is updated through `self.buffers()` was still lost (9.85 became 0.11).
  Code can write a tensor without naming it, so the source cannot show that none does. Lost trained state is worse than a stale cache, which a renamed attribute avoids.
- **Rejected:** dropping every created array loses lazily created averages. Digests of the layers' numbers would differ between holders if one is a start time.
- **Not tried:** recording in each image whether a step has changed an array since its creation. A statistic of the first batch would also need to be told from a cache.
- **Test:** `test_update_refills_a_cache_that_depends_on_an_option` and `test_cache_gets_the_new_option` are expected to fail. The other tests of `tests/compute/test_stale_caches.py` have the state that a fix must keep.
