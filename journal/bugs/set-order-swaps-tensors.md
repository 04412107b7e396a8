# The order of a set swapped tensors between stages

- **Found by** the independent test of clients.
- **Showed as** an error of 0.48 updates in an unmodified Gemma 3, with agreeing votes. With other seeds, holders disagreed or the log did not replay. Parameter groups that were built from a set of names did not load after a restart.
- **Cause:** `forward` loops over `set(config.layer_types)`, a stage takes the earlier stages' results in call order, and each process had its own hash seed.
- **Fix:** with `compute_version`, every template has `PYTHONHASHSEED=0`. A worker with another seed spawns its template instead of forking it. The commands that build stages execute themselves again with that seed, unless the environment has one.
- **Rejected:** replacing `set` in the model's modules misses literals, comprehensions and `keys() - other`. Comparing the calls' arguments would only halt such models.
- **Earlier releases:** their revisions inherit the environment's seed, because only the operator can find the one that fits a log.
- **Test:** `tests/executor/test_hash_seed.py`.
- **Cost:** a worker's first template repeats the worker's imports. A replay that a program starts with another seed imports PyTorch again in each process.
