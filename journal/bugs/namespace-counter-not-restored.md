# A counter in an `argparse.Namespace` was not restored

- **Found by** the independent test of models.
- **Showed as** a new holder that computed other results, once the counter had passed a warm-up.
- **Cause:** objects of the standard library were not entered, and the counter had no effect in the acceptance test.
- **Fix:** `check` refuses the counter, as in [other libraries' objects](foreign-counter-with-late-effect.md).
- **Failed attempt, undone:** such a namespace became part of the state. The independent test of that fix found that an unread value in it, such as the last loss, was then refused with shards, and that existing logs with one no longer replayed.
- **Fix, for a value that only the first step stores:** the acceptance test had equal inputs in each step, so a reloaded stage stored the same value again. If a step changes another library's object, the trial now runs a step on perturbed inputs with the stored values and with the built ones, and refuses a difference. A cache of constants stays accepted: `test_value_that_the_first_step_stores_in_a_foreign_object_is_refused`.
- **Test:** `test_counter_in_an_argparse_namespace_is_refused` and `test_unread_value_in_an_argparse_namespace_trains_with_shards` in `tests/compute/test_training_loop_code.py`.
- **Cost:** none.
