# A node loaded a foreign authority

- **Found by** the independent test of the operator's tools.
- **Showed as** a worker that went offline.
- **Cause:** a reload did not check the issuer.
- **Fix:** the authorities must include it.
- **Test:** `test_reload_keeps_authority_of_own_certificate`.
