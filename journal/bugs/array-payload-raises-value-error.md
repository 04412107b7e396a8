# `submit_batch` raised `ValueError` for an array

- **Found by:** The independent tests, as a lead.
- **Symptom:** "The truth value of an array with more than one element is ambiguous".
- **Cause:** An array passed the check for a buffer, and the HTTP layer took it for a file.
- **Fix:** Any buffer is sent as its bytes. If those are no batch, the coordinator refuses them with `InvalidInputError`.
- **Test:** `test_payload_in_any_buffer_is_sent_as_its_bytes` in `tests/client/test_client_calls.py`.
- **Cost:** None.
