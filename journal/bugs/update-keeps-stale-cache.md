# A cache kept its values when an update changed its option

- **Found by** the developers, as a limit of an earlier fix.
- **Showed as** a lazily filled table that still had the old gain after the update.
- **Cause:** an attribute that a step has created continues as trained state.
- **Fix:** the class's source shows which blocks fill attributes from settings and shapes alone, under a condition that tests them. If no other code writes them, and a build with the old options has another value of such a setting, they are dropped together. For that build, the baseline records the options' numbers. It omits strings, which may be credentials.
- **Rejected:** dropping every created array loses lazily created averages. Digests of the layers' numbers would differ between holders if one is a start time.
- **Regression:** the independent test of the fix lost an average that a helper function updates in place. An output's aliases must now reach only operators and PyTorch's functions, and a setting that only the condition reads does not count.
- **Open:** a cache that a function of the user's fills or receives, or that depends on a string option or on changed code.
- **Test:** `tests/compute/test_stale_caches.py`, `test_update_refills_a_cache_that_depends_on_an_option`.
- **Cost:** one more build in an update of the options of a model with such a cache.
