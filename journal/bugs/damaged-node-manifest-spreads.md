# A damaged manifest in a node's directory was trusted and copied

- **Found by** the independent test of the operator's tools.
- **Showed as** a copy that verified and did not replay, after one bit of `seed` flipped.
- **Cause:** the file had no checksum, replaced the log's intact copy, and was never compared with a peer's.
- **Fix:** a node refuses a manifest that fails its checksum or differs from its log's verified one. `log verify` and `log copy` compare the coordinators' manifests.
- **Test:** `test_damaged_node_manifest_is_refused`, `test_log_of_an_earlier_release_gains_a_checksum_and_then_refuses_a_damaged_node_manifest`, `test_logs_of_an_earlier_release_are_compared_with_each_other`.
- **Cost:** that node stays down until its file is replaced.
