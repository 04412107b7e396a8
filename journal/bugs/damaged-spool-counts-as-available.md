# A damaged spool file hid an unavailable step

- **Found by** the independent test of [counting spooled steps](election-ignores-spool.md). No release had it.
- **Showed as** mere warnings, and the advice to replace a disk, when the only live copy of a step was a damaged spool file. That disk had the only live copy of later steps.
- **Cause:** the spooled ranges came from the files' names alone.
- **Fix:** a coordinator reads the spool file with the first step that no live log has, and reports only that file's intact prefix. The status is then critical, names the step, and advises starting the other coordinators. Elections and archiving treat it as a gap.
- **Test:** `test_damage_to_the_only_spool_is_reported_as_an_unavailable_step`.
- **Cost:** one read of one file every 3 s, only while a spool has that step. The damage shows when a log reaches it, so a leader can be elected first, as with a damaged log entry.
