# Nine learners of two holders need over two minutes

- **Found by** a sweep of the simulator: seed 3990265.
- **Showed as** a stage with two holders for 118 s after nine workers had returned, although one copy takes 12 s. Steps kept committing, and nothing was lost.
- **Cause:** all nine copy at once from the two holders, so every copy ends after about 80 s. Each learner then fetches the records of those 80 s over the
  same two links, which takes 40 s more. Copies in series would give the third holder sooner.
- **No fix was attempted.** A limit on concurrent copies changes the placement rules, where two earlier changes lost a stage.
- **Fixed later** by [the reconciler](../reconciler.md#each-outage).
- **Test:** `test_redundancy.py::test_nine_workers_return_to_a_stage_with_two_holders`.
