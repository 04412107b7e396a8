# A successor with another split drew a random attribute again

- **Found by** the independent test of the operator's tools.
- **Showed as** a loss of 6.18 instead of 0.060 in a full-state successor, for a layer with `self.projection = torch.randn(...)`.
- **Cause:** an image has only the attributes that steps changed, and a layer's draws depend on the seed and on its stage.
- **Fix:** the image's baseline has a digest of each built array and list of numbers. If the seed or the layers differ, one that differs is refused if a build with another seed shows that it is random. Storing the arrays would have enlarged every running job's state.
- **Test:** `tests/compute/test_random_constants.py`.
- **Cost:** the image's values grow. Such a model keeps its seed and its split. A buffer can move.
- **Numbers, and exports without `compute_version`,** have no digests. A number may be a start time, on which holders would disagree. So a successor with another seed or stage count builds its stage with a further seed, and if an attribute is random, builds the old stages and compares it. That costs at least one more build.
- **Open:** an export without `compute_version` does not record its seed. No export records a `ModuleModel`'s split, on which its draws depend without `build_version`.
  No fix is possible from such an export: two jobs with different seeds that start from one weights file export the same bytes at step 0, and a successor is right for only one of them. Refusing every random attribute would refuse the successors that keep their seed, as the manual tells them to.
- **Expected to fail:** `test_random_number_continues_or_is_refused_with_another_seed[True]`.
