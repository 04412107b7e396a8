# A stage with two saturated holders did not regain its further holders

- **Found by** the simulator, with seed 3731203.
- **Showed as** four learners that were not promoted within 120 s.
- **Cause:** the streams for twelve adjacent holders filled both links, and the throttle delayed a step by at most 0.32 s, or not at all with shards. Whenever both holders seemed silent, other learners refused a step record, and two such refusals started a new copy.
- **Failed attempt:** limiting the copies to one for each holder.
- **Fix:** if two holders have a backlog and no learner would arrive within 60 s, steps are delayed until the learners are holders. A delay that followed the estimates fell as soon as it helped, and failed. Refusals count only since data last arrived.
- **Test:** `test_stage_with_two_saturated_holders_regains_its_holders`, `test_refusal_ends_when_data_arrives`.
- **Cost:** each step is then delayed by its own duration, up to 2 s, also if the learners' own links are the limit.
