# Inference took half of training's core outside a CPU cgroup

- **Found by** the measurements in [giving way](../giving-way.md).
- **Showed as** equal shares of a core for the two executors, instead of 86 and 14%.
- **Cause:** each has an autogroup of its own at the lowest weight, and the kernel divides a core between autogroups first.
- **Fix:** after each forward pass, the inference executor reads how long it waited for a core, and pauses until it has had 14% of the contended time. In a cgroup, or on an idle core, the pause is zero. Two loops on one core then got 84 and 16%, instead of half each.
- **Test:** `test_inference_pauses_only_after_more_than_its_share_of_a_contended_core`.
- **Cost:** two reads of `/proc` for each pass. Building and loading the inference model are not paced.
