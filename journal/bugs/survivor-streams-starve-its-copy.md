# A survivor's streams starved its copy

- **Found by** the simulator, seed 3520423, in which an update had left one shard.
- **Showed as** no commit within 30 s, although the copy needs 12 s.
- **Cause:** the only holder sent two steps of streams to 18 adjacent holders. Its queued heartbeats made it unresponsive, so they subscribed anew, and got the payloads again.
- **Fix:** while commits wait for its copy, a holder sends only the next step, and without shards only to the two leading replicas. A subscriber keeps an unresponsive holder if there is no other source.

Time to the first commit in the simulator, with nine holders a stage:

| Streams | Before, s | Keeping the source | And only the next step | And only the leading replicas |
|---|---|---|---|---|
| Activations of 6,400 bytes | 49 | 38 | 26 | 18 |
| Of 12,800 bytes | 133 | 64 | 40 | 20 |
| Of 32,000 bytes, with four shards | 44 | 39 | 32 | 32 |

- **Tests:** `test_survivor_with_a_slow_link_copies_in_time_between_wide_stages` and `test_only_holder_stays_the_source_while_it_is_unresponsive`.
- **Cost:** the second commit follows 1 to 8 s after the first in these runs, and no longer at once.
- **Open:** the last row. A sharded step's vote can depend on any subscriber. Withholding the whole step would hide a second fault until the copy ends.
