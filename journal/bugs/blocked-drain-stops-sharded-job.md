# A drain stopped a sharded job in which a holder reached only the leaver

- **Found by** the independent test of the core.
- **Showed as** no commit for 70 s, although [the leaver was not released](drain-ignored-adjacent-links.md).
- **Cause:** the drain gave the stage a third holder, so the leaver no longer computed every shard. The adjacent stage's holder reached no source of the other shard.
- **Fix:** while missing links block a drain, every holder of both stages serves every shard. The adjacent holders must have passed their probe, so that a slow disk causes no further work.
- **Failed attempts:** further holders for the shards that an overdue neighbor lacks gave steps of 4 s that grew to 9 s. With all shards served only by the leaver's stage, they grew from 0.8 to 3.8 s.
- **Test:** `test_drain_of_the_only_holder_that_a_sharded_neighbor_reaches`. On real processes, two steps took 1.5 s, as without the cut.
- **Cost:** the two stages gain nothing from shards until the links return or the drain is cancelled.
