# The loss set the rate of the last stage only

- **Found by** the independent test of models.
- **Showed as** an error of 48 updates in stage 0.
- **Cause:** each stage has its own optimizer.
- **Fix:** the job halts if `compute_loss` changes a number in all groups while an earlier stage trains. A worker now tells its executor which steps have their total `Reduction` already, and neither those nor a replay are refused.
- **Tried and undone, for groups with a name or a Boolean:** such a key turns the guard off, since it may select the last stage's groups. Keys that recorded their lookups found loops without a selection. The independent test of that fix halted a loop that skips groups by an optional key, and a loss that only logged the groups, since copies kept the keys' class. A selection by identity or through a parallel list halted too.
- **Fix, for those groups:** the guard reads the source. The job halts if every assignment of the changed key is an unconditional statement of a loop over `param_groups` that reads no other key, except `initial_lr`. The model sees no difference: `test_rate_of_the_head_that_a_loop_selects_trains`.
- **Open:** a condition inside the loop, or a selection that also matches another stage's groups. The last stage lacks those, and building the other stages would exceed its memory: `test_rate_of_groups_that_the_loss_selects_in_all_stages_trains_or_is_refused`.
- **No rule on the groups' values is exact.** Let each parameter have a group with `is_decayed`. One model lowers the rate of all decayed groups in a rare batch, and trains wrongly. Another lowers only that of the last decayed group, and equals the unsplit model. Both left the same groups in both stages, so sending the changed groups' labels to the earlier stages would halt the second or miss the first. Only running the loss with all stages' groups could tell them apart, which was not attempted.
- **Test:** `test_rate_that_the_loss_sets_halts_but_replays` in `tests/compute/test_training_loop_code.py`.
- **Cost:** not measured.
