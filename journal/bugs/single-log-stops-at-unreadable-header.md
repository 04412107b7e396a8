# A single coordinator never led again behind an unreadable header

- **Found by:** a test of a documented limit: an unreadable block is not repaired if the mirror lacks one of its entries.
- **Showed as:** worse than documented. After a restart, the log ended before that block, so the job had no leader. In an older segment, all later entries were unreadable.
- **Cause:** only the previous header gives an entry's offset.
- **Fix:** a coordinator without peers searches the segment for the next intact entry, and continues there. Only the block's entries count as damaged, and they return if the error ends.
- **Rejected:** a new segment file, with the old one kept. The entry that the mirror lacks stays lost either way, so no replay passes the block. It would gain only the block's other entries,
  and needs placeholders whose offsets a later repair can contradict.
- **Open:** if it is the last block of the newest segment, and the metadata store no longer has the entry, nothing can be appended.
- **Test:** `test_single_coordinator_continues_behind_a_block_that_its_mirror_partly_lacks` in `tests/coordinator/test_bad_log_block.py`.
- **Cost:** for each damaged header and pass of the scrub, a search of at most one segment.
