# A successor refused the repeat of a predecessor's batch

- Found by: the independent test of the operator's tools, and the independent test of clients.
- Symptom: Any batch but the producer's last raised `InvalidInputError` instead of returning step 0.
- Cause: The leader searched its log for a sequence number that has no step.
- Fix: The store has each producer's inherited ranges, and the search leaves them out.
- Test: `tests/coordinator/test_inheritance.py`.
- Cost: The store has the new key `data/inherited_producers`. Only the last inherited batch's digest is compared.
