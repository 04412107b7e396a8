# A counter in another library's object was accepted if its effect came late

- **Found by** the independent test of models.
- **Showed as** a new holder that computed other results after a warm-up, and a log that did not replay.
- **Cause:** such objects are not part of the state, and the trial ran only three steps.
- **Fix:** the trial reads the numbers of the objects that the state does not cover. It extrapolates those that each step changes to
  about 60 and 7,200,000 steps, and refuses the model if the step's bits then differ. So a logger's or progress bar's counter stays accepted.
- **Second fix:** the trial also enters the containers and objects within such an object, unless that has a file, a thread or a lock, and finds counters that a step creates or keeps in a tensor. One more step gets integers that record what they are compared with or divided by, and the step counts around the first four of those limits are tested too. That finds `8 <= step < 50` and `step % 1021`: `test_nested_foreign_counter_is_refused`.
- **Open:** state that only a rare branch changes or uses. Making such objects part of the state was [tried and undone](namespace-counter-not-restored.md): `test_foreign_counter_of_a_rare_branch_is_refused`.
- **Test:** `test_foreign_counter_with_a_late_effect_is_refused`.
- **Cost:** 7 to 23 more trial steps in a stage that has such a counter.
