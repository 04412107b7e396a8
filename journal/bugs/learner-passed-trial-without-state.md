# A learner passed an update's trial before it had a state

- **Found by** a review of the update's trial.
- **Showed as** an accepted update whose code could not load the state, in the simulator, while all workers restarted.
- **Cause:** a trial loads the state only if the worker has one. The leader counted that result once the worker had reached the head.
- **Fix:** the worker withdraws such a result as soon as it has a state, and repeats the trial.
- **Test:** `test_learner_repeats_its_trial_once_it_has_a_state`.
- **Cost:** such an update waits for a second build of the stage.
