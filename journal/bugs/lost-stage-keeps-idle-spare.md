# A lost stage kept the spare that a reclaimed stage needed

- **Found by** the independent test of the core.
- **Showed as** the loss of a second stage after 70 s of notice, while the only spare was a learner of the lost stage.
- **Cause:** nothing freed a learner whose sources had all gone.
- **Fix:** a stage with fewer than two staying servers takes a lost stage's learner that has no checkpoint, an incomplete copy and no source.
- **Test:** `test_reclaimed_stage_takes_the_stateless_learner_of_a_lost_stage`.
- **Cost:** that learner's partial copy is discarded.
