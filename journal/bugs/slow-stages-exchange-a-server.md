# Two slow stages kept taking a server from each other

- **Found by** the simulator.
- **Showed as** five moves of one server in 200 s, without a fault.
- **Cause:** each move cured one stage, which reset its backoff, and made the other slow.
- **Fix:** without a spare, a slow stage does not ask for a holder if every possible donor has asked for the same reason within 10 minutes.
- **Test:** `test_placement_settles_with_unequal_links_and_no_spare`.
- **Cost:** the stage that asked first keeps the server, even if the other would gain more.
