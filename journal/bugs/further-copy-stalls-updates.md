# A second copy made updates wait for a disk write

- **Found by** the independent test of workers.
- **Showed as** a stall of 6.9 s with three drains 2.2 s apart, on disks of 15 MB/s.
- **Cause:** the second learner's pin was granted at once, and the next update waited until the first pin's image was on disk.
- **Fix:** a holder writes that image first, and then grants the pin. A stage's only holder still grants it at once.
- **Test:** `test_staggered_drains_with_slow_disks`.
- **Cost:** the second copy starts later by one write of the state.
