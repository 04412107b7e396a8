# Stages that did not regain their holders

A sweep of 100,000 seeds at commit 10bbc0a had six runs in which a stage lacked a holder 120 s after the
last fault. They had two causes, and one seed then showed a third. `tests/simulation/test_redundancy.py`
has a test for each that fails without its fix.

## Replay was chosen by bytes alone

Seeds 307630, 316265, 351771, 352062 and 376980 have one stage whose compute fills 80 to 100% of the step.
A returning learner compared the bytes of its missing step records with the state's size, and chose the
records. Replay is as slow as training there, so the learner gained only the leader's delay of 0.32 s a
step. In seed 351771 it began 57 steps behind, and was about 30 behind after 120 s. A copy takes 1.3 s.

A longer delay would also converge, but slows training for as long as the replay lasts. Instead, a learner
samples its lag every 8 s. If it would need over 30 s to reach the head, and the steps to replay cost more
than 10 s and 1.5 copies, it copies the state, once. Small records do not measure a link, so the estimate
assumes at least 1 Gbps. On a slower link, the one copy can take longer than the replay that it skips.

## One wrong record was downloaded forever

In seed 316018, holder w7 wrote a record of step 18 in a generation that did not commit, left the stage,
and returned by a copy of version 22. It kept the record and served it. The learner rejected the record,
and chose the same source again about 100 times a second.

After a mismatch, a learner now backs off and asks each source alone, in turn. After 10 mismatches of one
step it copies the state. Deleting such records at the source would not cover the other ways in which a
record can be wrong. The first mismatch is still reported as corruption.

## A drain's delay followed a noisy byte trend

With the first fix, seed 351771 reached the stall check and failed it with 5.2 s: two leavers had missed
their deadline. Their replacement replayed 11 steps behind at the pace of training. The trend of its
remaining bytes over 4 s changed sign every few seconds, so the delay took 22 s to reach 0.32 s.

For a learner that replays at the pace of training, the leader now computes the delay from the lag in
steps, the replay rate and the time left, and uses the larger of the two delays.

With the three fixes applied to 10bbc0a, all six seeds pass.
