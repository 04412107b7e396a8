# A coordinator with a new disk never got the batch index of trimmed steps

- **Found by:** an independent test of trims. It was a known issue.
- **Showed as:** `InvalidInputError` for the repeat of a trimmed batch, once that coordinator led. Replacing each disk in turn lost the index.
- **Cause:** each coordinator indexed only the segments of its own log.
- **Fix:** each follows the hash chain back from its first record, and downloads the absent or damaged blocks from its peers.
- **No fix exists** if no coordinator has the block, as after a trim by a release without an index. The answer must be the batch's step if its bytes are the accepted ones, and a conflict otherwise.
  All that remains of those steps is the hash of their last record, from which neither can be computed. The error says that the batch was accepted, and now names the next sequence number.
- **Tests:** `test_new_disk_copies_the_index_of_the_trimmed_steps` and the test after it, in `tests/coordinator/test_trimmed_steps.py`.
- **Cost:** each start reads the index once, at up to 100 blocks a second.
