# One worker that the command could not dial made a new split fail after a pause of 60 s

- **Found by:** an independent test of the operator's tools.
- **Showed as:** "no worker made progress with a new stage for 60 s", beside idle spares, in every repeat.
- **Cause:** the leader replaced an assigned worker only if it died or reported a disk problem. Only the command sees its link to a worker.
- **Fix:** the command names the workers that have an incomplete image and have asked for nothing for 3 s. The leader adds a free server to each such stage, and the first two images commit.
  Dialing before the pause would miss a link that fails during it.
- **Test:** `test_split_replaces_a_worker_that_the_command_cannot_reach` in `tests/simulation/test_phase_crashes.py`.
- **Cost:** such a worker adds 3 s to the pause.
