# `safe-to-stop` approved the holder through which the adjacent stage was reached

- **Found by** the independent test of the readiness probe.
- **Showed as** no commit in the 45 s after an approved stop.
- **Cause:** only the stopped holder's stage was probed, and an answer of any holder counted.
- **Fix:** the adjacent stages are probed too and name the holders that answered. Two of their holders must reach a remaining one.
- **Cost:** a sync on the holders of up to two more stages.
- **Test:** `test_holder_through_which_the_adjacent_stage_is_reached_is_unsafe_to_stop`.
