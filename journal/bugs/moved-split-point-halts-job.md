# Moving one split point halted a job with a stock scheduler

- **Found by:** an independent test of backups and splits.
- **Showed as:** contract rule `schedule` in every step after the split, with `SequentialLR`. `ChainedScheduler`, `CosineAnnealingWarmRestarts` and `ReduceLROnPlateau` failed too,
  and `init` refused such a successor.
- **Cause:** a stage with the same layers keeps its image. The assembled stages got the scheduler only through `load_state_dict`, and so stored equal values in another form, whose digest the rule compares.
- **Fix:** if the old stages agree on the schedule, an assembled stage copies its stored attributes. A stage cannot choose to be assembled whenever another is, since it builds only itself.
  Keeping the schedule's rank would give a successor with the same split other digests than its export.
- **Test:** `test_schedule_continues_if_one_stage_keeps_its_layers` in `tests/compute/test_resplit.py`.
- **Cost:** other bytes in the images, so it applies only with `conversion_version`.
