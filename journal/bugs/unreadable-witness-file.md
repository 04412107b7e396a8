# A bad sector in the witness file ended the worker

- **Found by:** the independent test of workers.
- **Symptom:** The only survivor exited at every start with `Input/output error`.
- **Cause:** Only a wrong checksum counted as damage. The same held for `identity`, and an unreadable checkpoint or step record was retried forever although another way to the head existed.
- **Fix:** `EIO` in the small files counts as damage. A checkpoint is given up if there is another, and a step record if the adjacent stages have its inputs.
- **Test:** `simulation/test_last_copies.py`, the tests with `unreadable` in their names.
- **Cost:** A transient `EIO` can discard the older of two checkpoints.
