# A loop with `enumerate` set the rate of the last stage only

- **Found by** the independent test of [the guard's last change](loss-sets-rate-of-last-stage.md). A regression of 8354847, before which the job halted.
- **Showed as** an error of 29 updates in stage 0, after a rare branch of the loss had lowered the rate of all named groups.
- **Cause:** `_sets_every_group` matches only a loop whose target is a name and whose iterable is the attribute `param_groups`.
- **Fix:** a loop with `enumerate` whose body does not name the index counts as a loop over the groups, so the job halts again.
- **Open:** a body that uses the index, like [any other selection](loss-sets-rate-of-last-stage.md). A list of factors can select the head without a condition, and that model is right.
- **Tests:** `test_rate_that_a_loop_with_enumerate_sets_trains_or_is_refused` and `test_rate_of_the_head_that_the_index_of_a_loop_selects_trains`.
