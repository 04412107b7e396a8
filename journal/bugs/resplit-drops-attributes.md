# A new split dropped the attributes of a layer without tensors

- **Found by** the independent test of backups.
- **Showed as** a first loss of 5.36 instead of 0.00093.
- **Cause:** equal tensor names were taken for an equal split.
- **Fix:** a stage also compares its layers, and collects the attributes from all stages if one has moved.
- **Test:** `test_attributes_move_with_a_layer_that_has_no_tensor` in `tests/compute/test_revision_merge.py`.
- **Cost:** none.
