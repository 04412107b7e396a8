# Wrong results in two stages are repaired in series

- **Found by** a sweep of the simulator: seed 941034 at 381b7df.
- **Showed as** P4: 47 s without a commit, with two holders a stage, one faulty processor in each of two stages, and copies of 17 s. No wrong step commits.
- **Cause:** a stage gets a third holder if its votes differ for equal inputs. The first fault gives the two holders of each later stage
  different inputs, which hides the second fault until the first stage's copy has ended.
- **No fix was attempted.** A learner for every stage whose votes differ would copy all stages for one faulty server. A rerun in which
  both holders of each stage take one source would show the second fault, but changes the routing of streams.
- **Fixed later** by [the reconciler](../reconciler.md#each-outage).
- **Test:** `test_worker_outages.py::test_wrong_results_in_two_stages`.
