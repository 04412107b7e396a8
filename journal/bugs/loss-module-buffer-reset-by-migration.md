# A loss module's assigned buffer was in no state

- **Found by:** the independent test of clients.
- **Symptom:** DINO's `center` restarted after a drain, and the log did not replay.
- **Cause:** The attributes left every assignment of an equal shape to the stage's tensors, which lack a module outside the stage.
- **Fix:** The attributes cover the buffers that the stage lacks.
- **Test:** `tests/compute/test_model_objects.py`: `assigned_buffer_of_a_loss_module_survives_a_restart`.
