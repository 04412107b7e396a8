# A counter in an `argparse.Namespace` was not restored

- **Found by** the independent test of models.
- **Showed as** a new holder that computed other results, once the counter had passed a warm-up.
- **Cause:** objects of the standard library were not entered, and the counter had no effect in the acceptance test.
- **Fix:** in a job with `build_version`, such a namespace is state. An unchanged one adds nothing to the image.
- **See also** [other libraries' objects](foreign-counter-with-late-effect.md). Refusing each one that a step changes would refuse loggers and progress bars.
- **Test:** `test_counter_in_an_argparse_namespace_is_part_of_the_state` in `tests/compute/test_training_loop_code.py`.
- **Cost:** none.
