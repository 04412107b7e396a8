# Each stage had another build's weights and constants

- **Found by:** the independent test of models.
- **Symptom:** `manual_seed` gave all stages equal weights, a `deepcopy` got unrelated ones, and random constants differed between stages,
  from PyTorch's and in `forecast`.
- **Cause:** Each stage had its own seed, omitted parameters drew nothing, and four factories ignored the constructor's seed.
- **Fix:** All stages use one seed, and a random operator takes one number from it. A generator that model code seeded also draws
  the omitted parameters. That is `build_version`, which no revision changes and exports record, because weights fit only their constants.
- **Test:** `tests/compute/test_construction.py`.
