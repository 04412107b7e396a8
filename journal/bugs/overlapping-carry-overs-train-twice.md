# Two overlapping runs of `history carry-over` trained on batches twice

- **Found by** the independent test of the operator's tools.
- **Showed as** 8 and 6 of 300 batches applied twice, with exit code 0, when the command was repeated while its first run still submitted.
- **Cause:** the sequence numbers were read after the head up to which the log was compared. A batch that was accepted in between counted as missing, and its number as taken.
- **Fix:** the numbers are read first, and those of `carried-over` must be unchanged after the head is read. Both runs then make the same requests, which are idempotent.
  A run for another history can still advance a producer past such a number, so the command checks that each of its batches has a step, and otherwise asks for a repeat.
- **Tests:** `test_overlapping_carry_overs_submit_each_batch_once` and `test_carry_over_fails_if_an_overlapping_one_passes_over_its_sequence_number`. The script showed no duplicate in two runs.
- **Cost:** up to four more requests for each producer. If a producer runs during the command, against the runbook, a conflict of sequence numbers is likelier.
