# Observations without a known cause (open)

The developers recorded these before 5548648. None has been reproduced, so none has a test, and no broken promise has been shown.

| Observation | Source |
|---|---|
| `livestage recover` crashed once after printing its result. A probable cause was fixed | [caveat-review.md](../caveat-review.md) |
| A run of 1,000 nodes had written no results 25 s after its feed ended. Holders replaced their gradient sources 33 times with no fault | [reference-job.md](../reference-job.md#open) |
| Two migrations to one machine took 61 and 82 s, and some exports took twice as long as others | [export-stall.md](../export-stall.md#open) |
| A rerun that the leader ended after 0.13 s made four holders of other stages reload their checkpoints | [shard-audit.md](../shard-audit.md) |
| `load_standby` tries the state on the newest standby, and not on a named one. No failure has been seen | `executor/installations.py` |
