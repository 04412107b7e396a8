# Shards discarded an attribute that the update assigned

- **Found by** the independent test of models.
- **Showed as** a `model_error` halt in the step after an optimizer hook had assigned a layer's temperature. Without shards, the model trained.
- **Cause:** an attribute is kept if the step has read it. A sharded update starts from shard 0's attributes, without the record of what the passes read, so the assigned value was discarded and the next read refused.
- **Fix:** a sharded update keeps every value that it assigns.
- **Test:** `test_model_trains_as_unsplit[sharded_attribute]` in `tests/compute/test_split_models.py`.
- **Cost:** with shards, the state also has the attributes that a hook assigns and nothing reads. Only revisions with `compute_version` change.
