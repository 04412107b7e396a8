# An optimizer's integer key halted an upgraded job

- **Found by** the independent test of the fix for inexact state.
- **Showed as** a `model_error` halt in the first step with `compute_version`, in a job that `5548648` had trained.
- **Cause:** an image has only strings as keys. Earlier releases omitted or renamed other keys of an optimizer's `state`, and `compute_version` refused them.
- **Fix:** an integer key is stored as `[N]`. One of 2^31 or more is still refused, since it is probably an address.
- **Test:** `test_integer_keys_are_stored_exactly` and `test_upgrade_continues_an_optimizer_with_an_integer_key` in `tests/compute/test_exact_state.py`.
- **Cost:** an earlier release's image lacks these items, so the upgrade restarts them, as each restart of a holder did.
