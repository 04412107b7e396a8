# An update of a 0.1 job drew an import-seeded attribute again

- **Found by** the independent test of upgrades.
- **Showed as** a loss of 4.85 instead of 8e-05 with unchanged weights, after an update of `log_retention_steps` and in a successor. Validations had the same mistake.
- **Cause:** only an absent `microbatch_count` selected the build of version 0.1, and an update sets that field.
- **Fix:** each new revision of such a job has the job key `uses_import_seeds`. Its images and exports record that, so a successor inherits it. A revision that 5548648 made keeps the build that it was trained with.
- **Test:** `tests/compute/test_import_seeds.py`.
- **Cost:** one job key, image value and metadata key, all only beside `compute_version`.
- **Open:** an export without `compute_version` does not name the release that built its constants, so its successor needs the key in the job file: `test_successor_of_an_unmarked_export_keeps_the_constant`.
