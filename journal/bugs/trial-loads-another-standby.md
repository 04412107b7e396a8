# A revision's trial loaded the newest standby, not its own

- **Found by** reading.
- **Showed as** a passed trial of a state that does not fit, if another standby had been built since. This was shown in a unit test only.
- **Cause:** `load_standby` had no argument that named the standby.
- **Fix:** it takes the revision and the stage.
- **Test:** `test_trial_refuses_a_missing_optimizer_tensor_and_leaves_no_trace[new_key]`.
- **Cost:** none.
