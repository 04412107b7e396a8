# The loss set the rate of the last stage only

- **Found by** the independent test of models.
- **Showed as** an error of 48 updates in stage 0.
- **Cause:** each stage has its own optimizer.
- **Fix:** the job halts if `compute_loss` changes a number in all groups while an earlier stage trains. A worker now tells its executor which steps have their total `Reduction` already, and neither those nor a replay are refused.
- **Fix, for groups with a name or a Boolean:** such a key turned the guard off, since it may select the last stage's groups. During the loss, the groups' keys now record their lookups, and their list records what a loop changes. A loop that changes every group, with no lookup of another key, halts the job. A loop that selects by identity or through a parallel list halts too, as it does without such a key.
- **Open:** a selection that also matches another stage's groups. The last stage lacks those, and building the other stages would exceed its memory: `test_rate_of_groups_that_the_loss_selects_in_all_stages_trains_or_is_refused`.
- **Test:** `test_rate_that_the_loss_sets_halts_but_replays` in `tests/compute/test_training_loop_code.py`.
- **Cost:** not measured.
