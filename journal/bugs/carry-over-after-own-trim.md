# `history carry-over` omitted batches after the job's trim

- **Found by** the review of admitted limits.
- **Showed as** exit code 1 and no submission of the abandoned batches whose sequence numbers the job had reused.
- **Cause:** the trim had deleted the last common step, and the digests that tell whether the job has a batch.
- **Fix:** each coordinator indexes its complete segments in the background. The command follows the hashes back from the first remaining record,
  so it uses no damaged block and none of another history, and takes each block from any coordinator that has it.
- **Rejected, unbuilt:** indexing during a trim would block the log's lane for as long as reading every trimmed record takes.
- **Tests:** in `tests/client/test_batch_selection.py`, `test_trim_of_an_indexed_log_does_not_change_a_carry_over_or_its_repeat` and its neighbors.
  On real processes, after 2,400 steps and a trim, the command submitted exactly the 15 missing batches of 20, and its repeat none.
- **Cost:** 40 bytes a step that no trim deletes, or 1.7 MB a day at 2 s a step, and two syncs for each 256 steps.
- **Open:** digests that an earlier release trimmed, or that were only on disks that have all been replaced, [no longer exist](answers-that-need-deleted-records.md).
