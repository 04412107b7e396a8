# Predictions, validations and exports beside other features

One fleet with etcd, `"auto"` shards, `update_delay = 1` and int8 ran `forecast --follow --listen`, `validate --follow`, `validate --every` and `export --every` together.
The oracle was a replay of the log to each reported step.

## Bugs

| Pair | Showed as | Cause | Fix | Test |
|---|---|---|---|---|
| Forecast, restore | The untrained weights' forecasts replaced the trained ones, with `is_stale = false` | A fleet with empty disks runs step 0 until `restore` | A refresh refuses step 0, unless it is an `initial_snapshot` and no later step was seen | `test_fleet_that_waits_for_a_restore_gives_no_forecast_and_ends_no_periodic_command` |
| Validation, restore | `validate --every` ended with "that step is not committed" | The result of a lost step counted as invalid input | It is a conflict, and the command continues. Pending forecasts of lost steps are discarded | The same, and `test_forecast_of_a_step_that_a_restore_has_abandoned_is_not_scored` |
| Prediction, more stages | "A server is faulty", about healthy servers. By the code, a digest could also be decoded as a result | A holder that kept its stage read `is_last_stage` of the new split | The session stores it with the weights | `test_holders_that_keep_their_stage_in_a_split_with_more_stages_still_return_results` |
| Prediction, fewer stages | `IndexError`, if the status arrived before the holders' refusals | The attempt indexed the new status by the old stages | It starts again | `test_split_with_fewer_stages_ends_the_attempt` |
| TensorBoard, restore | `train/loss` lacked the steps that were committed again | Its position was a step number | It also has that commit's time | `test_tensorboard_adds_the_steps_that_a_restored_job_commits_again` |

`benchmarks/fleet_forecast.py` printed nothing if the feed ended during a refresh. The refresh had returned, and the benchmark waited for the next commit.

## What held

- 54 refreshes and 22 full-state exports had the replay's bits, through two rollbacks, a pause, a leader's crash, an update, splits from two stages to three and back,
  a holder's crash, a drain, a lost stage with `recover`, and steps that were not finite. Stages had three or four holders. No command ended.
- Through a restore, 18 refreshes and 8 exports had them too. `status` and the metrics were correct after a rollback, a split and a restore.
- With five holders, float32 and int8 forecasts equalled those of the export.
- Bits were flipped in the weights of one inference process, during a call. With three holders it was outvoted, and with two the call started again. All outputs equalled the export's.
- An inference process that runs out of address space exits, and the call continues.

## Limits

- After an update of `log_scale`, or a rollback past it, a forecast has the new option and the export the old one, until a step trains. The two differed by 0.2 to 0.6%.
- A model's exception on one holder fails the call without a second opinion, even if a flipped bit caused it.
- Clients that wait for the holders have no queue. Beside two others on four saturated cores, one had no result for about 25 s.
