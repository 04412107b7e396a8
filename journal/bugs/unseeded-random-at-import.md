# An unseeded `random.Random()` of an import differed between processes

- **Found by** the developers, by reading.
- **Showed as** another constant in each import of the model.
- **Cause:** `Random.seed` reads the system's entropy in C, where no substitute applies.
- **Fix:** while the model's own code loads, such a generator gets a seed from a counter. The counter is separate from the substitute clock, on which the draws of running jobs depend.
- **Test:** `test_unseeded_random_instances_of_an_import_draw_the_same_values_in_every_process`.
- **Cost:** none.
