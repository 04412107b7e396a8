# No copy started until a lagging survivor had reached the head

- **Found by** `python -m benchmarks.lone_survivor`, with a survivor that lacks one or two steps of 8,192 tokens.
- **Showed as** 29 to 48 s without a commit. The stage took four learners from other stages, and none copied.
- **Cause:** a learner asked for a pin of the head for 3 s before it accepted an older version. The leader added another learner after 2 s without progress, and deferred the first. The survivor needs 6 s or more for each step that it lacks.
- **Fix:** while commits wait, a learner accepts any version from the retention floor on after 0.25 s. It copies while the survivor computes, and then replays the step records.
- **Tests:** `simulation/test_lone_survivor.py`, with a mutation.
