# Tests and checkers that were weakened (open)

All were found by the review of weakened tests at 5548648.

| Weakness | Now |
|---|---|
| The simulator's `stage_loss` and `failed_migration` had no updates | [Fixed](simulator-profiles-without-updates.md) |
| A ticket that nobody had issued was accepted, and the test was changed to match | [Fixed](tickets-of-two-histories.md), and the test is restored |
| The audit exempted a rollback's empty steps, and every `InvalidInputError` of a coordinator that was being replaced | Fixed in 1d4aaa3 and 29e626d. It accepts no empty step, and only the error for a removed name |
| The sharded fault matrix was not in CI | Partly fixed in de9b485: `make test` runs `test_crash_phases.py` with shards, but no other file of `tests/faults` |
| A missing program or package skipped a test | That fails with `CI=true` |
| Five cases of consecutive series with an unknown id column were removed | Removed in 14d38a7. Restored in `test_merged_series.py` with their assertions, and all five are expected to fail. A refusal would also stop a text or a number that changes once, such as a firmware or a capacity, which [looks the same](feed-indistinguishable-inputs.md). Only text ids with different levels stop the feed |
| On separate machines, a heartbeat gap over 0.8 s counts as a fault, which raises the checker's limit from 5 to 30 s | Fixed: only on a node that `check --isolated` names. Earlier runs were not checked again |
| The tests that a slow call is left running accept one interruption | The change in 72fb0bf was right. Until it returns, a slow call [looks like a hang on every holder](../slow-calls.md), which P4 must end within 30 s. So no rule passes both the old test and `test_calls_that_hang_on_every_holder_are_restarted`. The tests require exactly one restart, and no delay with three holders |
| The test of a flapping link adds drops until it has three demotions | Since 4b6aa33. The added drops are right, since no promise bounds a promotion, but they could hide a kind of drop that never demotes. Now each 4 s drop that hits a holder must demote it. See below |
| The audit accepted most failed exports | An export may now fail only during a stall of over 30 s, or with `UnavailableError` of the audit's 3 s client. Checked in one run of `crash_leader` with 11 exports, and by a mutation |
| After overlapping faults, the audit starts P4's 30 s only when they end | Open. Those faults can leave no majority, and the audit does not record when one returns |
| The promises are not checked on 240 separate machines with the current code | Open. [The audit](../promise-audit.md#runs-on-earlier-commits) has the commit of each run |

The review of the changes since 4c704af5 found these.

| Weakness | Now |
|---|---|
| Seed 5595175 no longer flips a bit in a holder's memory, and seed 7300041 has no update during its stall | Both pass without their faults. Directed tests in `test_desired_state.py` have them, and stall for over 30 s with 4c704af5 |
| No test fails if each generation resets the clock of a holder without a vote | Open. With that mutation, the stall of `test_commits_resume_although_an_update_starts_every_4_s` remains 4.9 s |
| The seeds of updates and rollbacks need the event in one of twenty runs, not of ten | Kept. All ten earlier seeds still run, and each added one is checked too |
| A call of 200 or 300 s may be restarted three times, not once | Kept, since a repeated hang needs those restarts. The earlier time limit is restored. `test_very_slow_call_takes_at_most_the_sum_of_its_durations` allows more |
| The test of slow leaders failed with pauses of 3 s, and then got 1.5 s | The 3 s case is restored with P4's limit only. It commits 16 of 49 steps, up to 25 s apart |
| A copy with 150 ms of jitter needs 0.4 of its link. The first limit was 0.5, and it gets 0.45 | Open. The window of 4c704af5 got 0.04 |
| The test of a time table's gap compares the stored series, not the submitted batches | Open. Its values are now exact, but it would miss a wrong window of a right series |
| A daily label in a column named `export`, with 30 times the previous day's level, was refused, and now gives one series | Kept. A notice names the column as unused, and the same file with an unknown name is still refused |
| A stream stopped before the rows that contradict a column's role. Its tests now allow 14 more batches, or 5 after an attribute's values become concurrent | Open, in `test_column_roles.py`. No test checks the contents of those batches |
| Two tests of successors of exports without `compute_version` were expected to fail, and now assert the old buffer and the new random value | A [limit](../../docs/updates.md#exports-without-compute_version). The results did not change |

## The flapping link

A form that waited 5 s for a promotion before each long drop was not kept: on two saturated cores, one promotion took longer in five runs.
The other four runs had every demotion, and then found no steady state within 60 s. The kept form adds no wait before a drop. It passed four runs
on those cores with a step period of 0.6 s instead of 0.2 s. The count of three has always included the first placement as a learner, so it proves only two demotions.
