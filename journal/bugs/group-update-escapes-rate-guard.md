# `group.update` in the loss set the rate of the last stage only

- **Found by** the independent test of earlier fixes.
- **Showed as** wrong weights with no halt, after a rare branch of the loss had called `group.update(lr=...)` on every named group.
- **Cause:** [the guard](loss-sets-rate-of-last-stage.md) recognized only an assignment to an item.
- **Fix:** `update` with keywords or a dict literal counts as such an assignment, if the loss has no other for that key.
- **Tests:** `test_rate_that_a_loop_sets_with_update_halts` and `test_rate_of_the_head_that_a_loop_sets_with_update_trains`.
