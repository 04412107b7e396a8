# Former holders waited indefinitely for step records from a hung disk

- **Found by** an independent test of the core.
- **Showed as** no commit for 180 s, after one holder crashed and the other's disk hung. Empty spares took 8.9 s, since they copy the survivor's memory.
- **Cause:** a learner with a checkpoint replays step records, and copies only if its sources refuse them. The survivor queued the reads and never answered.
- **Fix:** a worker refuses reads of step records while an earlier one has run for 3 s. The learner cannot decide this from silence: a link drop would then turn a short replay into a whole copy.
- **Test:** `test_former_holders_copy_a_survivor_whose_disk_hangs`.
- **Cost:** if a read takes over 6 s on every source, a learner copies the state although the replay would have ended.
- **Open:** the survivor cannot vote, so two spares copy in series. With copies of 12 s, the outage is 41 s in the simulator, of which 10 s precede the copies for this decision.
