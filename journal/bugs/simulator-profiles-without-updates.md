# Two simulator profiles ran without updates

- **Found by:** the review of weakened tests.
- **Symptom:** `stage_loss` and `failed_migration` never met an update, and met rollbacks only after their fault.
- **Cause:** Updates broke the profiles' premises: retired holders kept copies, and a lower target ended the migration that had to fail.
- **Fix:** Both have updates again, and rollbacks during the fault. `stage_loss` also destroys the retired holders' disks, and the updates of `failed_migration` keep the target of holders.
- **Test:** `simulation/test_seeds.py`, `updates_during_a_stage_loss_or_a_failed_migration`.
- **Cost:** None.
