# `status` advised replacing the disk of a second history

- **Found by** the independent test of the fixes to coordinators.
- **Showed as** "Free space, or replace the disk" for the only copies of acknowledged batches. `history choose` refused that history, since the other coordinator "has more of its history", which nothing showed. No release had the bug.
- **Cause:** a copy of an unrecorded term, and a forked log, were reported as write failures, which all had one advice. The coordinator with the later term sees no conflict, so it looked like one that is merely ahead.
- **Fix:** a coordinator's status has `has_other_history`, for which the advice is to keep the data. The refusal gives the real reason, and says to stop the other coordinator first. Merely omitting the refusal would not do, since no candidate takes over beside a live, unblocked peer with a newer copy.
- **Test:** `test_advice_keeps_the_disks_of_an_unrecorded_history`, `test_unrecorded_history_is_chosen_as_the_refusal_advises`.
- **Cost:** one more field in a coordinator's heartbeat.
