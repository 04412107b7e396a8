# An export did not record its hash seed

- **Found by** the developers, as a limit of [the job's hash seed](set-order-swaps-tensors.md).
- **Showed as** a successor with the seed 0, from the export of a job with 42. A model that loops over a set then orders it differently under the trained weights.
- **Cause:** only the manifest had the seed.
- **Fix:** `export` and `replay` copy it from the manifest to the metadata. A successor, `forecast --job` and `evaluate --job` refuse another seed, and name the right one.
  An export without the key is accepted as before. No image has the seed, so no digest changes.
- **Rejected:** recording the export's seed in the successor's manifest without a refusal. `init` would have computed the initial digests with another seed.
- **Tests:** `test_successor_keeps_the_hash_seed`, and `test_forecast_with_another_hash_seed_is_refused`.
- **Cost:** one optional key. A successor cannot choose another seed, even if its model has no set.
