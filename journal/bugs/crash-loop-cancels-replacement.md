# A holder in a crash loop cancelled each copy to a spare

- **Found by** an independent test of the workers.
- **Showed as** no commit in 75 s and seven cancelled copies, with a restart of 9 s and a copy of 17 s.
- **Cause:** the restarted holder had the head, so it filled its stage at once. The leader then cancelled the learner, which deleted its partial copy.
- **Fix:** while a step waits, a learner that is not stalled stays until a step has committed since its stage last lacked a second holder.
- **Test:** `test_holder_in_a_crash_loop_does_not_cancel_its_replacement`.
- **Cost:** after an ordinary restart, the needless copy continues for one more step. A holder that votes once in each cycle still stays, and training then advances at that rate.
