# One stage reserved every spare that had held it

- **Found by** the independent test of workers.
- **Showed as** 33.4 s without a commit after two crashes, with an idle spare.
- **Cause:** all former holders were reserved, although the stage needed one.
- **Fix:** once that stage has its learner, another stage that commits wait for can take the others.
- **Test:** `test_two_crashes_with_former_holders_as_spares`.
- **Cost:** none measured.
