# A second history was overwritten after 32 terms

- **Found by** the independent test of coordinators.
- **Showed as** 10 acknowledged batches that vanished with no conflict, when the coordinator of a history that was 36 elections ahead returned.
- **Cause:** the lineage kept the ends of 32 terms, and counted every earlier position as its own.
- **Fix:** a term that leaves the lineage is archived under `data/terms/`. Terms that an earlier release dropped cannot be restored, and still count, since its workers keep witnesses of them. Logs are compared by hash as well.
- **Test:** `test_second_history_is_a_conflict_after_many_terms`, `test_lineage_contains_exactly_its_own_positions_after_many_terms`.
- **Cost:** about 16 bytes of the store for each election. Earlier releases copy the new keys without reading them.
