# A restore changed which references shared an object

- **Found by:** the independent test of models.
- **Symptom:** Assigning a buffer overwrote the old tensor, and two references to one list got copies.
- **Cause:** Assigned values were copied into the built buffer, and each attribute was encoded by itself.
- **Fix:** References to a replaced buffer store its old values, and shared objects get labels.
- **Test:** `tests/compute/test_assigned_buffers.py`.
