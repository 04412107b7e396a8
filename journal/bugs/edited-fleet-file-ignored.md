# `init --update` ignored an edit in place

- **Found by** the independent test of the operator's tools.
- **Showed as** "No change".
- **Cause:** it compared the file with itself.
- **Fix:** a second copy, `authority/applied-fleet.toml`. Without it, the command refuses.
- **Test:** `test_update_writes_or_refuses_an_added_worker`.
