# An old fleet starts a second history by itself

- **Found by** the review of admitted limits.
- **Shows as** a job that continues from old images, if a majority of coordinators and a holder of each stage boot from them first.
- **Cause:** those nodes hear nothing newer.
- **Open, with no possible fix:** take the moment of the images, and destroy every other server. P1 and P4 require that these nodes then continue. Their disks and messages are the same in both runs, so they act alike. Waiting for more workers only moves the boundary: with all nodes restored, nothing is left to ask.
- **Done instead:** the conflict is now detected after [any number of terms](second-history-after-32-terms.md), and the two logs [never mix](refill-from-other-history.md). The simulator's `histories` profile draws these boot orders, and requires every acknowledged batch or a reported conflict.
- **Test:** `test_old_fleet_starts_no_second_history`, which is expected to fail, and `test_random_histories_lose_no_batch_silently`.
