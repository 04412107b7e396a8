# A new split stored untrained weights under its own options

- **Found by** an independent record of clients' requests.
- **Showed as** forecasts that were 22% off, from the fleet and from an export, after one `update` changed `stage_count` and `log_scale`. A split after an update that had not trained did the same.
- **Cause:** the conversion applied the new revision, and wrote its number and built buffers into the images.
- **Fix:** a split's images keep the revision and the buffers of the last update (`compute/state/split_images.py`). Holders load them as after any other update. `conversion_version` marks the new rule, so old splits replay.
- **Other options:** refusing a split with other code or options would have ended `--initialize-missing`. A second revision key in the image would have stopped predictions, but left exports wrong.
  Committing the assembled image unconverted would have put groups of several stages into exports, which a second split cannot read.
- **Test:** `test_split_keeps_the_export_until_a_step_trains`. The fixture of `39ddf362` has such a split.
- **Cost:** the conversion copies each image once more, and each holder merges the revision when it loads its image, as after an update.
- **Not changed:** version 0 of a successor has the successor's options, since its job file states that they belong to those weights.
