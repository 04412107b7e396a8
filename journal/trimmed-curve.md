# The curve of trimmed steps, and loading stages

## The curve

The dashboard computes its curve from the log, so "Whole run" started at the last trim.

| Option | Result |
|---|---|
| Only a note that says where the curve starts | Kept for a lost metadata store, and for a trim by an earlier release |
| Summarize the steps during the trim request | Built first, and it worked. But the request's time grew with the log, and coordinators also trim without a request |
| The leader extends a summary in the metadata store every 256 steps | Chosen. It has about 256 points, and a trim keeps 2,048 steps, so the summary stays ahead |

After 2,800 steps, a trim to step 513 and a failover, Chromium showed steps 1 to 2,810.

## Loading or lost

After a restart of the fleet, every member is a learner, so the job is halted with `stage_lost` until one has replayed to the head.
Another job state would have changed what alerts and the P5 checks see, so the halt only lists its `loading_stages`.

The leader cannot tell an old disk from a current one before the replay. A stage therefore counts as loading while a restarted holder has it on
disk and has made progress within 25 s, plus the time to load the state. In the simulator, current disks give "loading" and then commits,
old disks give "loading" and then "lost", and empty disks give "lost" at once.
