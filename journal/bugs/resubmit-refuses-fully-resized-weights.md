# Resubmit refused a successor in which every weight was resized

Found by the independent test of the fix. A model without an output bias got another width, and `log resubmit` refused the right snapshot,
so none of 5 acknowledged batches could reach the successor.
The check required one equal weight of the same shape. For the same reason, equal frozen weights let it accept a snapshot of another step.
Now resized weights of the same names suffice, and with any resized weight, the step in the export's metadata must match if it is there.
Test: `tests/client/test_initial_weights.py`.
