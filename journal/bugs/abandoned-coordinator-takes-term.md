# A coordinator of the abandoned history took the term

- **Found by** the independent test of the coordinators.
- **Showed as** a job without a leader, after such a coordinator returned between `history choose` and `recover`.
- **Cause:** its position was higher, and the chosen history had acknowledged nothing newer, so it was a candidate. It overwrote the choice in the store, and got no majority.
- **Fix:** a copy that the store's contents name as abandoned neither leads nor counts, and its peers ignore its position.
- **Test:** `test_abandoned_coordinator_returns_before_recover` in `tests/simulation/test_history_choice.py`.
- **Cost:** none.
