# The native Adam hid its state from hooks and the loss

- **Found by** the independent test of models.
- **Showed as** a gradient hook that never clipped, and an error of 0.57 updates.
- **Cause:** only a scheduler's access to the optimizer disabled the native update.
- **Fix:** PyTorch's Adam also runs if the model, a layer or a parameter hook reaches the optimizer, and their code names `state` or `state_dict`.
- **Test:** `test_passes_can_read_the_state_of_adam` in `tests/compute/test_training_loop_code.py`.
- **Cost:** such a stage has the slower update, with other bits.
