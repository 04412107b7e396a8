# A duration in an array argument is refused (open)

- **Found by** the independent test of the fix of [array writes](array-write-misses-later-stage.md). A regression of 0fe1b72.
- **Shows as** "the step's result depends on time.perf_counter()" for a layer that stores its duration in an array that nothing reads.
  Release 5548648 trains the model correctly, and a job that it had started continued after an upgrade.
- **Cause:** every write to an array argument is in the stage's output, whether or not a later stage reads the array.
- **Not tried:** omitting the writes to arrays that `forward` no longer refers to. No fix was attempted, for lack of time.
- **Test:** `test_unread_duration_in_an_array_argument_is_accepted`, expected to fail.
