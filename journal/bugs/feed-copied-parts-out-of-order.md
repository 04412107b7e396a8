# Copied rotated parts were read newest first

- **Found by** the independent test of clients.
- **Symptom:** after `cp`, `--train-fraction 0.4` trained on rows 200 to 399.
- **Cause:** only modification times ordered the parts.
- **Fix:** suffixes order them, unless the times rise with the numbers up to the current file, as in a rotation that counts upward.
- **Cost:** a rotation that reuses numbers in a cycle is read by number. A `--steps` run that an earlier release began on reordered parts needs a new producer.
- **Test:** `test_rotated_parts_are_read_oldest_first`.
