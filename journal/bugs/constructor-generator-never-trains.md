# A build that drew from the constructor's generator never trained

- **Found by** the independent test of models.
- **Showed as** a job that `cluster up` accepted, and that then waited for holders without end. `check` refused it.
  A global generator and a counter on the model did the same.
- **Cause:** the manifest's digests came from one model object that built all stages. A worker builds only its own, and got other weights.
- **Fix:** every new job builds each stage again with a new model object and with the global generators as they were at first,
  and compares the digests. Updates and replays do not, since they use no new version 0.
- **Not chosen:** taking the digests from new model objects. Stages would then draw equal numbers, unlike the unsplit model's layers.
- **Test:** `test_build_that_depends_on_an_earlier_build_is_refused`.
- **Cost:** one more build of each stage in `init`, `cluster up` and `check`, except for the built-in forecaster.
