# A new `defaultdict` in a later step halted the job (partly open)

- **Found by** the independent test of clients.
- **Showed as** a halt with `model_error`, when a model that `check` accepted reset its statistics after ten steps. A named tuple, an `IntEnum`, a function and an object of the model's own class halted too.
- **Cause:** an image encodes a new value only if it has one of a few exact types.
- **Fix:** with `compute_version`, the tag `defaultdict` stores one whose factory is `int`, `float`, `list`, `set` or `dict`. It is written only where the step would have halted.
  A value that a step writes without reading it is still discarded, so released logs keep their digests.
- **Still open, not attempted:** other factories, named tuples, enum members, functions and objects, which need a reference to a class or function that survives an update;
  and a new `defaultdict` in the optimizer or the scheduler, whose state is also restored by other means.
- **Tests:** `test_new_defaultdict_keeps_its_items_and_references`, and `test_container_that_a_later_step_assigns_is_restored`, whose open cases are expected to fail.
