# A counter in another library's object was accepted if its effect came late

- **Found by** the independent test of models.
- **Showed as** a new holder that computed other results after a warm-up, and a log that did not replay.
- **Cause:** such objects are not part of the state, and the trial ran only three steps.
- **Fix:** the trial reads the numbers of the objects that the state does not cover. It extrapolates those that each step changes to
  about 60 and 7,200,000 steps, and refuses the model if the step's bits then differ. So a logger's or progress bar's counter stays accepted.
- **Open:** numbers deeper in such an object. Writing to those could disturb a library's threads and files.
- **Test:** `test_foreign_counter_with_a_late_effect_is_refused`.
- **Cost:** up to six more trial steps in a stage that has such a counter.
