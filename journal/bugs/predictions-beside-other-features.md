# Predictions, validations and exports beside other features

One fleet with etcd, `"auto"` shards, `update_delay = 1` and int8 ran `forecast --follow --listen`, `validate --follow`, `validate --every` and `export --every` together.
The oracle was a replay of the log to each reported step.

## Bugs

| Pair | Showed as | Cause | Fix | Test |
|---|---|---|---|---|
| Forecast, restore | The untrained weights' forecasts replaced the trained ones, with `is_stale = false` | A fleet with empty disks runs step 0 until `restore` | A refresh refuses step 0, also that of an `initial_snapshot`: a command that starts then cannot tell such a fleet from a new job | `test_fleet_that_waits_for_a_restore_gives_no_forecast_and_ends_no_periodic_command` |
| Validation, restore | `validate --every` ended with "that step is not committed" | The result of a lost step counted as invalid input | It is a conflict, and the command continues. Pending forecasts of lost steps are discarded | The same, and `test_forecast_of_a_step_that_a_restore_has_abandoned_is_not_scored` |
| Prediction, more stages | "A server is faulty", about healthy servers. By the code, a digest could also be decoded as a result | A holder that kept its stage read `is_last_stage` of the new split | The session stores it with the weights | `test_holders_that_keep_their_stage_in_a_split_with_more_stages_still_return_results` |
| Prediction, fewer stages | `IndexError`, if the status arrived before the holders' refusals | The attempt indexed the new status by the old stages | It starts again | `test_split_with_fewer_stages_ends_the_attempt` |
| TensorBoard, restore | `train/loss` lacked the steps that were committed again | Its position was a step number | It also has that commit's time | `test_tensorboard_adds_the_steps_that_a_restored_job_commits_again` |
| Forecast, update or rollback | After an update of `log_scale`, or a rollback past it, forecasts differed from the export's by 0.2 to 0.6% until a step trained | The new options ran with the old weights | See below | `test_forecast_after_an_update_or_a_rollback_equals_the_export_or_is_refused` |
| Prediction, a faulty server | One holder's exception failed the call | It ended the session, and was never compared | An exception in a pass is a vote, like an output | `test_exception_on_one_holder_is_outvoted` |

A prediction now needs an image that a revision with the current code and options has written. Each image names its revision, and `JobManifest.model_revision`
names the first with that model. Otherwise the attempt fails, so a training job answers after its next step. The other options, by analysis:

| Option | Why not |
|---|---|
| Document the difference | It is a wrong answer |
| Run the image's own revision | Its code may be uninstalled, and a rollback can restore any revision |
| Refuse after every update | An idle job would answer nothing after a change of `holders_per_stage` |
| Apply the rule to validations | Release 4c704af5 promises that a validation uses the newest code, so that an update adds metrics at once |

`benchmarks/fleet_forecast.py` printed nothing if the feed ended during a refresh. The refresh had returned, and the benchmark waited for the next commit.

## What held

- 54 refreshes and 22 full-state exports had the replay's bits, through two rollbacks, a pause, a leader's crash, an update, splits from two stages to three and back,
  a holder's crash, a drain, a lost stage with `recover`, and steps that were not finite. Stages had three or four holders. No command ended.
- Through a restore, 18 refreshes and 8 exports had them too. `status` and the metrics were correct after a rollback, a split and a restore.
- With five holders, float32 and int8 forecasts equalled those of the export.
- Bits were flipped in the weights of one inference process, during a call. With three holders it was outvoted, and with two the call started again. All outputs equalled the export's.
- An inference process that runs out of address space exits, and the call continues.

## Limits

- An exception while a holder builds or loads the stage fails the call unconfirmed, if that leaves the stage without a quorum.
- Clients that wait for the holders have no queue. Beside two others on four saturated cores, one had no result for about 25 s.
