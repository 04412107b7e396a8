# A wait for a witness was no stall

- **Found by** the cluster test of events, which once saw no `stall` after all workers had crashed.
- **Showed as** a `step_wait_s` of 0.06 s in the simulator, after a submission that took 2.4 s.
- **Cause:** the step's timer started at the batch's acknowledgement. That waits for a witness until the workers count as offline.
- **Fix:** the timer also runs while a stored batch waits for its witness.
- **Test:** `test_wait_for_a_witness_counts_as_a_stall`.
