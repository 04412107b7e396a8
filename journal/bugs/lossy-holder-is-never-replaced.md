# A holder with a flapping link or a slow disk was never replaced

- **Found by** independent tests of placement and of steps.
- **Showed as** half of the batches committed beside idle spares, since each return of the link cancelled the copy. With `"auto"` and five holders, a slow disk made steps five times as long.
- **Cause:** silence erased the evidence against a holder, and nothing counted its outages. A ring layout looked like a lack of holders, which discarded the evidence of all stages. A holder's speed had no term for its disk.
- **Fix:** a member with two outages less than 60 s apart does not count until it has had none for 60 s. Evidence survives silence. A stage lacks holders only if it has fewer than its layout, and even then a holder whose own speed is low is blamed. That speed includes the write of a step record, so a slow disk also loses its shard without a spare.
- **Tests:** `test_holder_that_is_repeatedly_silent_is_replaced` and `test_holder_with_a_slow_disk_loses_its_shard_and_yields_to_a_spare`.
- **Cost:** a server that crashes twice within a minute costs a copy if a spare exists.
