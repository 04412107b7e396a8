# The feed is refused after a restore that loses its batches

- **Found by** the independent test of the operator's tools.
- **Shows as** "records that batch 30 was acknowledged, but the job has only 20" after `history choose` on old images, and in a successor from a log copy.
  Without the read log the feed is refused too, if a fed file was deleted. It repeats and skips no row, but 80 rows stayed unfed.
- **Cause:** each start, and each 1 MiB of rows, writes a checkpoint that replaces the positions of all earlier batches.
- **Why the read log cannot be rewound:** `a.csv` and `b.csv` each have two equal rows, `a.csv` is then deleted, and the restored job has one of the two batches.
  The checkpoint and the job are the same whichever file was read first. If that was `a.csv`, `b.csv` is unfed. Otherwise it was fed.
- **Not built:** keeping earlier checkpoints. A fixed number of them ends after as many starts, while a backup can have any age. Thinning them by age would work for
  later restores. It needs new stored files, and an option: a rewind before `history carry-over` can train on rows twice.
- **Done instead:** the manual says to back up the state directory and the coordinators while the feed is stopped, and to restore them together.
  Its first version accepted any earlier copy, which [was wrong](older-read-log-misplaces-rows.md).
  On real processes, both procedures fed every row once with such an earlier copy, without an update and with files in name order.
- **Test:** `test_feed_continues_after_a_restore_of_the_job`, which is expected to fail without that backup.

The design in [The feed's position and the identity of files](../feed-identity.md) has since replaced this code and its test.
