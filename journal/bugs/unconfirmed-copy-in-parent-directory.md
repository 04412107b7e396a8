# An unconfirmed `log copy` wrote to the parent of a mount point

- **Found by** an earlier check as an unconfirmed lead, and then reproduced on real processes.
- **Showed as** `Read-only file system` and no copy of an [isolated leader's log](log-copy-needed-confirmed-status.md), with a volume below a read-only directory as `LOG_DIR`.
- **Cause:** the unconfirmed copy was always a sibling of `LOG_DIR`.
- **Fix:** an existing `LOG_DIR` gets it in `unconfirmed/`. `LOG_DIR` itself has no manifest then, and still counts as empty for a repeat.
- **Test:** `test_unconfirmed_copy_stays_in_an_existing_directory_and_allows_a_repeat`. On real processes, the copy then verified.
- **Cost:** that subdirectory stays beside a later, confirmed copy until you delete it.
