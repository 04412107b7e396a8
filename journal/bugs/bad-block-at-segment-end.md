# An unreadable block at the end of a segment was never repaired

- **Found by:** the independent test of the core, with a file that FUSE served through the kernel's page cache.
- **Showed as:** a single coordinator that never led again, although its mirror had every entry. With peers, the repair failed in a loop.
- **Cause:** the kernel reads a block before it writes a part of it. A repair that ended inside the bad block therefore failed with EIO.
  The earlier tests let every write succeed. The mirror's own repair had the same mistake.
  If the block failed while the coordinator ran, its appends failed, and their retries kept the repair from starting.
- **Fix:** if a write reaches the file's end and fails, and a read of its last block fails too, `write_over_bad_sector` repeats it with zeros up to
  the block's end, and restores the file's size. The mirror writes adjacent entries together. An append that starts inside such a block marks the block's first entry as damaged, and the repair runs between the retries.
  A crash before the truncation leaves under one block of zeros after the last entry: a torn tail in the newest segment, and unread bytes in another.
- **Rejected:** truncating first removes the readable entries after the block, and those that only a transient error hides.
  A new file copies the whole segment, needs that space, and cannot be completed if it has a second bad block.
- **Tests:** `tests/storage/test_bad_blocks.py` and `tests/coordinator/test_bad_log_block.py`. It was not run on a block device.
- **First version:** it also padded over stored bytes. The independent test of the fix made reads fail for 30 s on a single coordinator whose mirror
  had stopped growing, and the repair zeroed the only copy of five steps.
- **A torn last entry** in the block, which the mirror lacks, is rebuilt from its record and `pending/`, and written together with the mirror's entries.
  The writer alone cannot do that: to it, a torn entry and the only copy of an entry behind a transient error look the same.
  `test_single_coordinator_repairs_an_unreadable_block_with_a_torn_entry` tests it.
- **A download** that ended with the entry that reached 8 MB could end inside the bad block. It now always covers the blocks of its first entry, as does a read of the mirror.
- **Later:** the mirror [now rewrites a block that two of the scrub's ranges share](mirror-keeps-unreadable-block.md).
