# A spare that was down during `history choose` stopped the job

- **Found by** the independent test of the coordinators.
- **Showed as** no commit for 57 s after the spare returned with a witness of an earlier term of the abandoned history.
- **Cause:** a choice abandoned only the terms that a running node had reported.
- **Fix:** the chosen history continues above the highest abandoned term, and one more entry abandons every lower term. No later write can have such a term, so a later rollback is still detected.
- **Test:** `test_spare_returns_after_history_choice` and `test_choice_does_not_hide_a_later_rollback_of_the_chosen_history` in `tests/simulation/test_history_choice.py`.
- **Cost:** a node that returns with a third history of a lower term is also abandoned without a second choice. Its files are kept. A higher term still needs one.
