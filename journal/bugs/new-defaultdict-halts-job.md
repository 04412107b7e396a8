# A new `defaultdict` in a later step halts the job (open)

- **Found by** the independent test of clients.
- **Shows as** a halt with `model_error`, when a model that `check` accepted resets its statistics after ten steps. A named tuple, an `IntEnum`, a function and an object of the model's own class halted too.
- **Cause:** an image encodes a new value only if it has one of a few exact types.
- **Not tried:** further type tags. They change the images' format, and the digests of logged steps in which such a value was discarded, so they need a new `compute_version`.
- **Test:** `test_container_that_a_later_step_assigns_is_restored`, expected to fail.
