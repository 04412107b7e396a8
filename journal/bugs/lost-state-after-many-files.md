# A lost state file after a batch of 1,000 files stopped the feed

- **Found by** an independent test of the feed's sources.
- **Showed as** a refusal, although the job's log and the files were complete.
- **Cause:** a batch's header has room for about 1,000 positions.
- **Fix:** the feed reads the source again from the logged positions, until the ends of its files give the cursor's digest. If files were also deleted, changed or
  inserted, no digest matches and the refusal remains. Each run without its state file now says what that can lose.
- **Test:** `test_positions_that_a_batch_has_no_room_for_follow_in_later_ones` in `tests/feed/test_lost_evidence.py`.
- **Cost:** one more read of the source, in this case only.
