# A flipped bit that a validation found stayed in the holder

- **Found by** the independent test of the core.
- **Showed as** seven failed attempts on one of three holders of an idle job, and no incident.
- **Cause:** the holder only passed the error to the client.
- **Fix:** it reports the corruption and rebuilds its state, as it does when an export finds one.
- **Test:** `test_holder_loads_only_an_intact_image` in `tests/operations/test_validation_inputs.py`, and `test_image_that_a_validation_found_corrupt_is_reported_and_replaced` in `tests/simulation/test_quarantine.py`.
- **Cost:** none.
