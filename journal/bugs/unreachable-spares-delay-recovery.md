# Spares that reached no holder delayed a healthy one

- **Found by** the independent test of the core.
- **Showed as** 61.5 s without a commit after one crash, with three spares that reached only the coordinators.
- **Cause:** each such learner stalled after 10 s, and three stalled learners blocked a fourth until the first failed after 60 s.
- **Failed attempt:** a learner had 2 s to find a source, and stalled learners without data did not count toward the limit. The outage fell to 7.7 s. But a survivor that no worker reached then took every spare, and the independent test lost another, reclaimed stage.
- **Second failed attempt:** a drain freed all but one of those learners. The independent test still lost the stage if it had one holder, or if the survivor was offline.
- **Fix:** both attempts lifted the limit of three learners, which now stays.
  - With one holder, a copy that has not started after 2 s gets an alternative, unless that holder reaches no adjacent stage either.
  - At the limit, the newest stalled learner is removed for the next spare, or for a third holder of another stage. The two older ones keep their full time, so a copy that only starts late is not restarted.
  - A removed learner has no cooldown, which could starve a drain. It ranks last, and its timeout doubles.
  - A stage with under two staying hosts can take another stage's idle alternatives. Before, three of them could starve a reclaimed stage for 60 s.
- **Wrong first version:** each retry of an unreachable spare paused a slow copy, which then did not end in time. It now pauses only for a learner that has written a chunk. And seed 153 showed that a learner whose alternative finished within 10 s was cancelled without a reported failure.
- **Test:** `tests/simulation/test_stalled_learners.py`, and `test_unreachable_survivor_leaves_spares_for_a_drain`.
- **Cost:** a copy that starts after over 2 s can cause needless learners. Each bad spare still costs 2 s, or 10 s if it fails after its first chunk.
- **Failed attempt to remove that cost:** once a copy had not started, every spare sent the survivor an empty read, and placement preferred
  those that got an answer. With 16 unreachable spares, the real outage fell from 35.2 to 5.6 s. But a survivor with a slow link then took the
  healthy spares first, and left an unreachable one without a recorded stall. A reclaimed stage got one copy instead of two in
  `test_drain_prefers_deferred_learners_to_spares_whose_copies_stalled`, and was lost in a real run. A further attempt must count an unanswered
  probe as a stall for every stage.
- **Expected to fail:** `test_crash_with_many_unreachable_spares[eight]`.
