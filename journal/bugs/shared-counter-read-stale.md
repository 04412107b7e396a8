# A layer read a counter that only the loss advanced

- **Found by** the independent test of models.
- **Showed as** a warm-up that never ended in stage 0, and an error of 0.94 updates after 10 steps. The counter was in a dict or a namespace.
- **Cause:** only reads of attributes of the user's classes are tracked, and the acceptance test ends after three steps.
- **Fix:** the trial lists such counters of the model for each stage. A stage that does not advance one runs steps with its later values, [as for another library's counter](foreign-counter-with-late-effect.md), and the model is refused if a result differs. A counter that is only logged stays accepted.
- **Test:** `test_counter_of_the_loss_that_an_earlier_stage_uses_is_refused` in `tests/compute/test_late_effects.py`.
- **Cost:** in the trial of a model with such a counter, one more build and at least six steps of each stage that does not advance it.
