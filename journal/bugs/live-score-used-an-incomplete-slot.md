# `validate --follow` scored each slot from its first poll only

- **Found by** an independent test of the clients.
- **Showed as** a `seasonal_mae` of up to 1.35 for days that repeat exactly, with 5-minute polls and `interval = 900`.
- **Cause:** the newest slot was scored as soon as it had one poll.
- **Fix:** if recent slots have several polls, a slot is scored once the next has begun.
- **Test:** `test_slot_of_several_polls_is_scored_once_it_is_complete` in `tests/forecasting/test_live_accuracy.py`.
- **Cost:** such a score is one poll later.
