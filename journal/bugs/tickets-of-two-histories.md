# A command of another history could undo a later one

- **Found by** the review of admitted limits.
- **Showed as** an accepted ticket that no leader had issued. With clock skew, another history's earlier ticket outranked a later command.
- **Cause:** tickets were the leader's Unix time, and any past value counted as issued.
- **Fix:** a term's tickets are consecutive from a random offset, and the store has the skipped ranges. A ticket in one of them, or above the counter, is refused unless it has a receipt.
- **Test:** `test_ticket_of_another_history_undoes_no_later_command`, and the restored `test_ticket_is_refused_if_it_was_never_issued_or_belongs_to_another_command`.
- **Cost:** a command that waits through a change of history must be given again, even if it undoes nothing. The store has the new key `data/ticket_gaps`.
