# `safe-to-stop` counted a node whose disk hung

- **Found by** the independent test of operator tools.
- **Showed as** no commit in the 35 s after an approved stop.
- **Cause:** only a write that failed was a disk problem, and an idle node writes nothing.
- **Fix:** a holder or coordinator counts once it has synced a file after the request, also in a drain and a change of coordinators.
- **Cost:** one sync on each remaining node for a request.
- **Test:** `test_safe_stop_beside_hung_holder`, `test_safe_stop_beside_hung_coordinator`.
