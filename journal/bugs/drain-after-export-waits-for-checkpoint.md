# A drain after an export waits for a checkpoint (open)

- **Found by** the independent test of the worker fixes.
- **Showed as** a stall of 8.7 s in three of three runs, at a scale of 1:10 with disks of a scaled 100 MB/s. Those write for 41% of the time.
- **Cause,** from the code: the export's pin cancels the running write, which starts again. `Checkpointer._has_yielded` forbids a second cancellation for
  the learner's pin, so updates wait until that write ends.
- **No fix was attempted.** Yielding to every member's pin must not starve checkpoints.
- **Test:** `test_drain_after_an_export_during_a_checkpoint_write`, expected to fail. It passes without the export.
