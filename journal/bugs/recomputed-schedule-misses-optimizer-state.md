# An update changed the rate of a scheduler that reads the optimizer's state

- **Found by:** a test of splits, and an independent test of its fixes.
- **Showed as:** another loss after an update, a successor or a new split, without an error. The `LambdaLR` read `optimizer.state` behind `isinstance(item, dict)` or inside `try`.
- **Cause:** a schedule is recomputed unless that raises an error. The hidden state was an `object()`, which such code takes for the absence of a state.
- **Fix:** every parameter's hidden state is a dict that records each use, as the hidden tensors now do. A caught error then counts too, and the stored scheduler continues.
- **Test:** `tests/compute/test_observing_schedules.py`.
- **Cost:** the key `schedule_version` in each new update and successor, so that earlier logs replay. `conversion_version` cannot mark it, since an update inherits that.
