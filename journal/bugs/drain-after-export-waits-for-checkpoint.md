# A drain after an export waited for a checkpoint

- **Found by** the independent test of the worker fixes.
- **Showed as** a stall of 8.7 s in three of three runs, at a scale of 1:10 with disks of a scaled 100 MB/s. Those write for 41% of the time.
  In the simulator, with writes of 15 s, a second drain soon after the first also stalled training for 9 s.
- **Causes:** a checkpoint write gave its memory to a pin only once in a row. The export's pin cancelled the write, which started again, and
  updates then waited for it because of the learner's pin. A spill that was no longer needed also kept its image while it was queued behind that write.
- **Fix:** copies can cancel four writes in a row, and exports one more. The limits keep a series of pins from preventing every checkpoint.
  A spill that is stopped before it starts releases its image at once.
- **Tests:** `test_drain_after_an_export_during_a_checkpoint_write`, `test_second_drain_during_a_checkpoint_write`, and
  `test_checkpoint_ends_although_pins_keep_arriving`, which fails without the limits.
- **On real processes,** at a scale of 1:10 with writes of 15 s, the stall fell from 8.6 to 0.2 s, in one run each.
- **Cost:** a series of copies can postpone a checkpoint by four partial writes, which lengthens a restart in that time. A fifth copy within
  one such series still waits.
- **Failed attempt:** the separate limits alone left a stall of 8.4 s in the simulator, because of the queued spill.
