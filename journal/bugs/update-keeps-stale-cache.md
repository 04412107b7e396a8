# A cache keeps its values when an update changes its option

- **Found by** the developers, as a limit of an earlier fix.
- **Showed as** a lazily filled table that still had the old gain after the update.
- **Cause:** an attribute that a step has created continues as trained state.
- **Tried and undone:** reading the class's source for blocks that fill attributes from settings and shapes alone, and dropping those attributes if no other code writes them and a build with the old options has another setting.
  The independent test of that fix lost a moving average that a helper function updates in place (9.85 became 0.10). With every alias followed, an average that is updated through `self.buffers()` was still lost (9.85 became 0.11).
  Code can write a tensor without naming it, so the source cannot show that none does. Lost trained state is worse than a stale cache, which a renamed attribute avoids.
- **Rejected:** dropping every created array loses lazily created averages. Digests of the layers' numbers would differ between holders if one is a start time.
- **Fix, for an update of options:** the command runs the example batch, and so needs no reading of the source. An attribute that a second step keeps, and that a third step creates again from other inputs, is a cache. The update is refused if the new revision computes other results with that cache than without it. No state is dropped, so a mistake of this test loses nothing.
  `test_update_that_a_cache_would_ignore_is_refused` and `test_update_without_a_stale_cache_is_accepted` show it.
- **Cost:** such an update builds each stage twice more, and runs up to six steps of four rows. State that starts from the changed option, and that only a rare branch updates, is refused too.
- **Second fix:** resetting one attribute did not refill a cache whose condition reads a buffer or a call count, and buffers were not examined. The test now fills the cache from all built values under the new options, and puts that value into the continued state. A model that rejects four rows gets the whole example batch. A tensor that the second step writes, even with equal values, is no cache, so a running maximum is accepted: `test_cache_with_a_buffer_or_a_call_count_is_refused`, `test_update_of_the_start_of_a_running_maximum_is_accepted`.
- **Open:** a maximum that is written only when it rises behaves as a cache on every batch that the test has, and is refused.
- **Third fix, for an update of code and options:** the new code with the old options alone would refuse the remedy, a renamed attribute. So if that test finds a cache, the command exports the job's state and runs a step of the new code on it. The update is refused only if the cache then still equals the one that the old options fill. A renamed or refilled cache differs, and so does state that any batch has changed, so the remedy loses nothing: `test_update_of_the_code_and_of_a_cached_option_is_refused`. Such an update downloads the state, and is accepted with a warning if that fails.
- **Open:** a successor lacks the old options, and an update lacks the old code. Comparing an export's attribute with a new one would refuse rarely updated state, also with unchanged options.
  No exact rule exists for a stored state: if a rare batch halves the table, a job with a gain of 2 and one such batch stores the same table as a job with a gain of 1. A successor with a gain of 2 must keep the first and refill the second.
  The same pair applies to an update of the code, with the gain as a constant in the source. The two tables were equal in a run.
- **Tried and not kept, for a cache that the example batch does not fill:** running the test with inputs that are 1024 times larger. A prototype found neither a cache behind a limit on an activation nor one for batches of one row. Using the job's logged batches was not attempted.
- **Open:** in an update of code and options, a maximum that no batch has raised equals a cache in its state and in every step, and is refused. Renaming it loses nothing: `test_update_of_the_code_and_of_the_start_of_an_unreached_maximum_is_accepted`.
- **Test:** `test_update_refills_a_cache_that_depends_on_an_option`, `test_cache_gets_the_new_option` and `test_cache_that_a_function_fills_gets_the_new_option` are expected to fail. The other tests of `tests/compute/test_stale_caches.py` have the state that a fix must keep.

The design in [The update and schedule rules, and the upgrade to them](../contract-upgrade.md) has since replaced this code and its test.
