# `init` accepted unusable worker settings

- **Found by** the independent test of the operator's tools.
- **Showed as** a crashed and an unregistered worker.
- **Cause:** no upper bound on the bandwidth, and a zone counted in characters.
- **Fix:** `init` applies the limits of the nodes.
- **Test:** `test_accepted_zone_is_within_the_limit_of_the_leader`.
