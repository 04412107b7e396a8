# The mirror silently kept an unreadable block

- **Found by** the author of the [repair of a segment's last block](bad-block-at-segment-end.md), who left it open.
- **Showed as** a block of `log-mirror` that no scrub rewrote. Later damage to those steps in a single coordinator's log then had no source for a repair.
- **Cause:** only a write of the whole block replaces it. One range of the scrub ended inside the block, and the next one started there.
- **Fix:** if a range's last entry is unreadable in the mirror, the write continues to the block's end with the log's following entries. Each is verified first, so a damaged one never replaces its copy.
- **Rejected, unbuilt:** overlapping ranges. That changes every scrub, and the overlap would depend on the entries' sizes.
- **Tests:** `test_unreadable_block_of_the_mirror_is_rewritten_in_two_ranges` and the two after it. It was not run on real processes or a block device.
- **Cost:** none without a read error.
