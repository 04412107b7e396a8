# `/v1/forecasts` refused 256 series with ordinary names

- **Found by** an independent test of clients.
- **Showed as** aiohttp's "Got more than 8190 bytes" for names of over 24 characters.
- **Cause:** the server kept aiohttp's limit on the request line.
- **Fix:** the limit is 4 KiB for each of the 256 series.
- **Test:** `test_server_marks_a_forecast_that_became_stale_after_its_refresh`.
- **Cost:** none.
