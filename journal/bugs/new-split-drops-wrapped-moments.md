# A new split dropped a frozen stage's moments in a wrapped optimizer

- **Found by** the independent test of the frozen stages.
- **Showed as** weights that differ from PyTorch's by 0.08, without an error, after an update freezes a whole stage and a successor with another `stage_count` unfreezes it. The model has its own `build_stage`, and `create_optimizer` omits frozen parameters and wraps `AdamW`. A successor with the same split is right.
- **Cause:** since [an empty optimizer is no source of a new split](successor-continues-empty-optimizer.md), `create_resplit_image` omitted all its attributes. The wrapped optimizer's `state`, or a dict that maps parameters to moments, is one of them.
- **Fix:** a new split takes the containers and tensors of an empty optimizer again, and omits only its scalars and its scheduler.
- **Test:** `test_new_split_keeps_the_wrapped_moments_of_a_frozen_stage`.
