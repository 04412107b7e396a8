# The order of a set swapped tensors between stages

- **Found by** the independent test of clients.
- **Showed as** an error of 0.48 updates in an unmodified Gemma 3, with agreeing votes. With other seeds, holders disagreed or the log did not replay. Parameter groups that were built from a set of names did not load after a restart.
- **Cause:** `forward` loops over `set(config.layer_types)`, a stage takes the earlier stages' results in call order, and each process had its own hash seed.
- **Fix:** every template has the job's `PYTHONHASHSEED`, which is 0 by default. A worker with another seed spawns its template instead of forking it. The commands that build stages execute themselves again with that seed, unless the environment has one.
- **Rejected:** replacing `set` in the model's modules misses literals, comprehensions and `keys() - other`. Comparing the calls' arguments would only halt such models.
- **Earlier releases:** their jobs take a number in the environment, because only the operator can find the one that fits a log.
- **Regression:** the independent test of the fix upgraded a fleet with `PYTHONHASHSEED=42`, and the loss of a batch rose from 0.00002 to 1.7. A number in the environment now has precedence in templates too. `feed`, `validate`, `evaluate` and `forecast` had kept a random seed, and now restart too.
- **Precedence alone failed:** the first case returned for workers with different numbers: an error of 0.48 with agreeing votes. A new job's fingerprint now records the seed of `init`, and every template gets it. `feed`, `validate`, `update`, `export --pretrained` and the seeding of version 0 refuse another. The variable is read at startup, because `seed_everything` functions assign it.
- **Open:** an upgraded job has no recorded seed. Forcing 0 was the first regression, and the leader cannot learn the workers' numbers without a new message field, which was not attempted. An export [now has the seed](export-lacks-hash-seed.md).
- **Coverage:** `make test` sets the variable for the test processes only. The workers and commands that they start have none, as on a fleet.
- **Test:** `tests/executor/test_hash_seed.py`.
- **Cost:** a worker's first template repeats the worker's imports. A replay that a program starts with another seed imports PyTorch again in each process.
- **Expected to fail:** `test_workers_of_an_upgraded_job_with_different_hash_seeds_agree`, `test_successor_keeps_the_hash_seed`.
