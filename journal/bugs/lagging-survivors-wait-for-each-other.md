# Two lagging survivors of a sharded stage waited for each other

- **Found by** an independent test of the workers.
- **Showed as** no commit for 54.7 s with a lag of 50 steps. One survivor needed 5.8 s.
- **Cause:** in each missed step, both waited 1 s for the other's step record before they computed the step.
- **Fix:** a member that computed the previous step starts the next as soon as every other holder has refused its record. It keeps asking for the record.
- **Test:** `test_two_lagging_survivors_do_not_wait_for_each_other`.
- **Cost:** none measured.
