# A validation chose an unreachable holder again

- **Found by** the independent record of requests.
- **Showed as** a failure after 76 s, although two holders of the stage were reachable.
- **Cause:** each attempt chose by the same ranking.
- **Fix:** an attempt chooses the holder that the fewest attempts failed to reach.
- **Test:** `test_validation_avoids_an_unreachable_holder`.
- **Cost:** none.
