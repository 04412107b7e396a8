# A returning holder's replay and the copy to a spare run in series (open)

- **Found by** the independent test of workers.
- **Showed as** no commit for 37.0 s on real processes with a copy of 18 s, and for 33.9 s in the simulator.
- **Cause:** the interval between checkpoints leaves time for a restart, but not for a copy after it.
- **Options, by analysis only:** A copy of the checkpoint during the replay gains nothing, since the spare must then replay the same steps. A second round for the changed chunks resends a dense state whole. Reserving the copy's 13 s leaves the minimum interval, so a stage of 1.5 GB would write a checkpoint after every 3 s of compute. A holder also does not know the rate of the link to a future spare, on which this test depends.
- **Test:** `test_one_holder_returns_after_a_stage_crash`, expected to fail.
- **Undone attempt (e791d19):** reserving 13 s for the copy left 3 s of compute between checkpoints, and cut the outage from 34.8 to 27.3 s.
  The independent test of that fix found holders writing for 97 to 99% of the time instead of 30%, on disks scaled to 150 MB/s. A drain one step after
  an export then stalled for 4.8 s, and for 8.7 s at 100 MB/s. That needs no fault, so it was worse than this bug.
  With the longer interval, [that stall](drain-after-export-waits-for-checkpoint.md) remains for an export that meets a write.
