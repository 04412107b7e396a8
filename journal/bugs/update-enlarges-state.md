# An update that enlarges the state keeps the first `state_bytes` (open)

- **Found by** the independent test of the operator's tools.
- **Showed as** a worker's directory of 113 MB with `max_disk_mb = 60`, after an update had unfrozen a layer under AdamW. The state grew from 17 to 50 MB.
- **Cause:** no revision changes the manifest's `stages`, so `state_bytes` is the size at the job's start. The worker's disk budget and its refusal read that.
  From the code, so do the drain's forecast, the handoff time, and the disk checks of rollbacks and snapshots.
- **No fix was built.** The revision has to store the new sizes, which changes a stored format. They need a field of their own, since `state_bytes` also sets a step's logged plan.
- **Rejected without a trial:** budgeting with the size of the settled image. Without a refusal of the update, a low cap would then leave no space for step records,
  which a drain's copy needs. Exceeding the cap is the smaller harm.
- **Test:** `test_update_whose_state_exceeds_max_disk_mb_is_refused`, expected to fail.
