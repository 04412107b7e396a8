# An undone move reset the operator's etcd settings

- **Found by** the independent test of the fixes to the fleet's tools.
- **Showed as** an etcd member that exited, after the operator had copied `etcd*.yaml` as advised. Its edited `data-dir` was the default again.
- **Cause:** a move and its undo each wrote those files anew.
- **Fix:** an existing file keeps all keys except the member's name, its addresses, and those that start with `initial-` or `force-`.
- **Test:** `test_move_and_its_undo_keep_the_settings_of_an_edited_etcd_config`.
- **Cost:** a moved coordinator inherits the edits for its old host.
