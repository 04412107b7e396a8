# A lost stage kept the spare that a reclaimed stage needed

- **Found by** the independent test of the core.
- **Showed as** the loss of a second stage after 70 s of notice, while the only spare was a learner of the lost stage.
- **Cause:** nothing freed a learner whose sources had all gone.
- **Fix:** while a stage has no staying member and a drain with a deadline, it can take a learner that has no checkpoint and no source from a stage whose copies have all been silent for 10 s.
- **Failed attempt:** at first, any stage with fewer than two staying servers took it at once. The independent test showed that a survivor's pause of 2 s then stopped training indefinitely (`test_paused_survivor_keeps_its_learner`).
- **Test:** `test_reclaimed_stage_takes_the_stateless_learner_of_a_lost_stage`.
- **Cost:** that learner's partial copy is discarded.
- **Open:** a survivor that returns after over 10 s then has no learner, so training waits for a server, even if the notice had allowed both copies (`test_paused_survivor_keeps_its_learner[reclaimed_stage]`). The fix stays, since a lost stage is worse. A drain without a deadline loses no stage, so it takes no learner.
- **Why no placement of the learner helps:** in that test, two servers stay for two stages. Returning the learner loses the reclaimed stage at its deadline. Training could continue until then only if a leaver became a holder of the other stage, which was not attempted.
