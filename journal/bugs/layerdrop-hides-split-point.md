# A split point was refused because LayerDrop had skipped it

- **Found by** the independent test of models.
- **Showed as** "not a layer that the example batch reaches", for a time series transformer with its default settings.
- **Cause:** the split used one traced pass, with a fixed seed.
- **Fix:** the pass is repeated up to 30 times while a split point exists and is not called. In the first repetition, each scalar `torch.rand` is 0.999, because random passes rarely reach all of many split points. A split that was accepted stays the same.
- **Test:** `test_layer_that_is_skipped_at_random_can_be_a_split_point`.
- **Cost:** a split point that no pass reaches is refused later.
