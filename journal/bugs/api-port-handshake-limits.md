# The API port had no handshake limits

- **Found by** the independent test of the operator's tools.
- **Showed as** 4,500 silent connections open after 52 s.
- **Cause:** the event loop's defaults.
- **Fix:** an accept loop with the limits of the node port.
- **Test:** `test_api_port_closes_silent_connection`.
