# Under `cluster up`, a successor of a 0.1 job neither replayed nor restarted

- **Found by** the independent test of `uses_import_seeds`. No release had it.
- **Showed as** a replay that failed at step 1, and a halt after a restart, if the build drew from NumPy and the import seeded nothing.
- **Cause:** only `load_model` seeded the import, and only with that job key. The fork server imported the model first, so builds continued from its entropy.
- **Fix:** `import_model_class` seeds every first import. It cannot depend on the key, because a process may import the model before it reads the revision that has it.
- **Regression:** the independent test of the fix found that `default_rng()` at import drew other values than in 5548648. Only the default generators are seeded now: `test_unseeded_generator_of_an_import_draws_the_value_of_5548648`.
- **Test:** `test_generator_states_after_an_import_do_not_depend_on_the_process`.
- **Cost:** in every job, what the model's import draws from the default generators of NumPy or `random` without a seed is now equal in each process.
