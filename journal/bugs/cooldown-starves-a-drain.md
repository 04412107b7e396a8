# A spare's cooldown let a reclaim take a stage

- **Found by** the independent test of the placement fixes.
- **Showed as** a lost stage beside an idle spare. The spare's links had been down for 6 s while it was a learner, and a drain with 20 s of notice followed.
- **Cause:** a replaced learner gets no stage for 25 s, unless commits wait. A drain's holders still commit. Since fe1ffba a start that is 2 s overdue
  was enough for that cooldown, and before it a stall of 10 s.
- **Fix:** a stage without any staying member takes a server in cooldown. An overdue start is reported, but has no cooldown.
- **Test:** `test_spare_whose_link_has_returned_takes_a_draining_stage`.
- **Cost:** while all holders of a stage drain, a faulty spare is retried without a pause if there is no other.
