# Spares that reached no holder delayed a healthy one

- **Found by** the independent test of the core.
- **Showed as** 61.5 s without a commit after one crash, with three spares that reached only the coordinators.
- **Cause:** each such learner stalled after 10 s, and three stalled learners blocked a fourth until the first failed after 60 s.
- **Failed attempt:** a learner had 2 s to find a source, and stalled learners without data did not count toward the limit. The outage fell to 7.7 s. But a survivor that no worker reached then took every spare, and the independent test lost another, reclaimed stage.
- **Second failed attempt:** a drain freed all but one of those learners. The independent test still lost the stage if it had one holder, or if the survivor was offline.
- **Open:** both are undone, since a lost stage is worse than this outage.
- **Test:** `test_crash_with_three_spares_that_start_no_copy` is expected to fail. A fix must also pass `test_unreachable_survivor_leaves_spares_for_a_drain`.
