# An update of a 0.1 job drew an import-seeded attribute again

- **Found by** the independent test of upgrades.
- **Showed as** a loss of 4.85 instead of 8e-05 with unchanged weights, after an update of `log_retention_steps` and in a successor. Validations had the same mistake.
- **Cause:** only an absent `microbatch_count` selected the build of version 0.1, and an update sets that field.
- **Fix:** each new revision of such a job has the job key `uses_import_seeds`. Its images and exports record that, so a successor inherits it. A revision that 5548648 made keeps the build that it was trained with.
- **Test:** `tests/compute/test_import_seeds.py`.
- **Cost:** one job key, image value and metadata key, all only beside `compute_version`.
- **An export without `compute_version`** does not name the release that built its constants, so either default is wrong for some job. If the model's import has changed a generator and the job file lacks the key, each stage is built both ways, and a constant that differs is refused: `test_successor_of_an_unmarked_export_keeps_the_constant_or_is_refused`. That costs three builds. Such a successor of a job of 5548648, which was right, now needs `uses_import_seeds = false`.
