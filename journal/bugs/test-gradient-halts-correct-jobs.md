# A test gradient halted correct jobs and broke replays

- **Found by** the independent test of the [fix for late hooks](late-hook-never-runs.md). No release had it.
- **Showed as** a refusal of a model whose clipping hook never applies. Steps that were committed with such a hook, or with one that stores the norm, no longer replayed, so a restart ended in `stage_lost`.
- **Cause:** the hook was called with a derived tensor's gradient, which after a mean over 96 values is 96 times its own. The call could change the state, and also ran for committed steps.
- **Fix:** that fix is undone. So is its observation of hooks on a `grad_fn`, which also failed committed steps.
- **Test:** `test_late_clipping_hook_that_never_applies_trains`.
- **Cost:** late hooks in a rare branch are a known issue again.
