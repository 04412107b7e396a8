# A false P1 violation at the end of a run

A run on 240 machines ended with `P1: server-49 voted for step 46 of stage 16, but at 134.6 s its disk rebuilds only version -1`.
The leader had retired that holder at step 55, and had made it a learner of stage 23 just before the end.

**Cause.** The harness stops its status samples, then copies the log, and only then stops the nodes and reads their disks.
The checker took the last sample for the membership at the time of the disks. A holder that leaves its stage in between
deletes that stage's files, as it should. `tests/testbed/test_final_disks.py` does this on real processes, and gets the same message
from the old rule. The product was right.

| Option | Result |
|---|---|
| Sample the status until the nodes stop | Not built. It only shortens the race, to the 0.25 s between samples |
| Skip a disk that has no file of the stage | Not built. That is also how a holder that wrongly deletes its state looks |
| Read the membership from the stopped coordinators' copies of the store | Chosen. A worker learns of a change only after it is stored, so the newest copy is never behind a worker's disk |

A disk that a crash left during the run is still judged by the sample before it, and the last step must still be on two disks of each stage.
