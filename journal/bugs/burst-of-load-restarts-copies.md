# A burst of load on learners gave their copy slots away

- **Found by:** an independent test of drains, in the simulator only. No release had it.
- **Showed as:** two holders had 26 s of notice. Their learners were starved for 2.5 s with three quarters of the state, and commits stopped for 13.6 s while two other spares copied it anew.
- **Cause:** a starved learner's copy is deferred, and the queue ranks a deferred copy after every running one.
- **Fix:** a copy that was deferred for starvation keeps its rank, and takes over a `CopyLimit` if it is the most advanced. The longest commit interval is now 2.4 s.
- **Test:** `test_learners_continue_their_copies_after_a_burst_of_load` in `tests/simulation/test_drain_plans.py`.
- **Cost:** none measured. In nine runs with 20 to 60 s of notice, the longest commit interval fell from 15.0 to 2.9 s.
