# `forecast --listen` with TLS served anyone

- **Found by** reading the manual.
- **Showed as** every cell's forecasts for any client that reached the port.
- **Cause:** any TLS context allowed an address beyond loopback.
- **Fix:** such an address needs `--tls-client-authority`.
- **Test:** `test_server_needs_tls_beyond_loopback_and_can_require_a_client_certificate`.
- **Cost:** a server that is meant to be public needs a proxy before loopback.
