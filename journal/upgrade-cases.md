# Every case of an upgrade

The [changelog](../CHANGELOG.md) had grown to 11,900 words, in which the steps that a user must take were hard to find. It now has the changes that are silent,
or that need an action before the upgrade. This entry has the full tables, which include the changes that an error message explains.

## From 4c704af5

| If your model | Then |
|---|---|
| Keeps a cache, a log or a writer in an attribute, a non-persistent buffer or a global, or calls its own memoized function | Name it in `scratch_attributes`. An attribute that each pass assigns before it reads it needs nothing. A value that `compute_loss` uses, such as a hooked feature, is no cache: return it from the layer |
| Keeps a counter or a running value in an attribute or a non-persistent buffer | Use `register_buffer` with that name, which gets the stored value. For `compute_loss`, put it in an `nn.Module` that the constructor creates |
| Keeps a generator in an attribute | Use the default generator |
| Registers a hook in `forward` | Use `map_gradient(tensor, function)` from `livestage.compute.model`, or return the value |
| Uses, in `compute_loss`, a parameter of a module that `build_stage` stored | Return the term or the parameter from the layer |
| Sets a rate in `compute_loss` | Use a scheduler |
| Raises, in a layer of a `ModuleModel`, an exception that a later stage cannot rebuild | Raise a module-level class with numbers and strings |
| Combines rows, reads a tensor into Python, draws a Python random number, writes a buffer or has its own `backward`, before `compute_loss`. So do Informer, Autoformer, TimeSeriesTransformer, and PatchTST with a mask | It gets one microbatch, and is refused with shards. Run `livestage update` with the unchanged job file, or set `allows_microbatch_effects = True` |
| Has batches of many shapes | The first stage audits each new shape, for about 1 s with 30 layers. Pad lengths to a few values |
| Has a `compute_loss_weight` that does not fit its loss | Correct it. That was a warning |
| Selects parameters or groups by position in `create_optimizer` | It now gets the whole model, with other stages on the meta device, so positions and counts are the unsplit model's |
| Has an optimizer that reads values into Python, combines a layer's tensors, or stores tensors by position; or reads the optimizer's state in a pass | Set `is_update_stage_local = True` |
| Has a `zero_grad` that keeps gradients | Clear them, and sum in the optimizer's `state` |
| Has an optimizer of its own, or one with hooks | `learning-rate` is refused. Before the upgrade, run `learning-rate --scale 1`, and set the rate with `update`. A step takes about 0.35 ms more for each parameter of the other stages |
| Has, in an int8 job, GPT-2's `Conv1D`, `functional.linear`, `@` or frozen weights | They now run in int8 too, with 2 more bytes of memory a weight, and dropout draws other masks. To keep a layer in float32, make it a subclass of `nn.Linear` that does not override `forward` |
| Is in int8, and has RMS normalization, gated SiLU, tanh GELU or rotary embeddings | They are fused, and round differently |
| Has shards, and an optimizer hook or a scheduler that assigns a module's attribute | It halts before the commit. Use a buffer, or `scratch_attributes` |
| Changes its state under `eval()` | Validations and predictions can fail, since two servers must now agree. Keep the state unchanged there |
| Is a `WindowModel` with an attribute `quantiles`, `backtest_count`, `calendar`, `time_zone`, `holidays_file` or `known_columns` | Rename it |

| If you feed | Then |
|---|---|
| A directory without a CSV file, or a CSV file named `.jsonl`, `.ndjson` or `.parquet` | Files with those suffixes are now read in those formats. Move or rename them |
| A file with a line such as `[deleted],NA` or `(1),(2)` below its header | It was skipped as units. The feed now stops, and prints the key to state |
| A row such as `Average` or `LEEDS Total` in a table without a time, a week that ISO 8601 lacks, a line of parameters that has the form of a row, short numbers that fit two date formats, or a later file in another time notation | The feed stops, and prints the line to add to `--schema` |
| A 32-bit counter that wraps, and gains over 2^28 in a poll (7 Mbps at five minutes) | State `max_rate`, or add `ifSpeed` or the 64-bit counter. `--counter-column` no longer suffices |
| Counters with missed polls, or a wrap at 2^64 | Those are now gaps. Equal rows of a slot count once in its mean |
| The forecaster a text column of an unknown name whose values follow each other | Give it the role `id` or `ignore`. A column's name has one role in all files |
| Files with one header, but different date orders or decimal marks | The feed can stop, and prints a line such as `date_orders."eu.csv" = "dmy"` |
| The forecaster several rows for one slot | A stream uses them only after 48 further observations and an hour |
| The forecaster a long file that starts with its newest row | Use `--steps`. A stream reports, and does not use, rows older than a series' newest 16,384 |
| InfluxDB blocks of which only later ones have a tag | That tag is now its own part of the series' name |
| Thousands of tiny files, or very wide tables | Loading takes [two to three times as long](feed-schema.md). Large files load faster |
| A numeric `hour` beside complete times in a column named `date` | It is now a series. Set `columns.hour = "ignore"` |
| Your own model distinct files with equal rows | The feed stops. Pass `--new-file '*'`, or set `identity = "path"` |
| Your own model an integer above 2^53, with `--steps`, `validate` or a new producer | It is refused. Pass `--text-column NAME`, or set `large_integers = "round"`. An existing stream keeps rounding |
| Your own model a column of dates with non-English month names, or of numbers in Indian groups | It was text, and now is timestamps or numbers. Pass `--text-column NAME` to keep it, also if the upgraded feed refuses the file as changed |
| A second job from the same weights, with the same state directory | Pass a new `--producer` |

| If you | Then |
|---|---|
| Compare a fed batch's digest with that of `encode_batch` | The batch now includes its cursor |
| Run `history carry-over` or `log resubmit` on batches of an earlier release | It [refuses those that no disk can decide](../docs/operations.md#batches-that-no-disk-can-decide). Repeat it with `--submit-unknown FIRST-LAST` or `none` |
| Carry over the batches of a feed that gave two histories different batches | It is refused. Repeat it with `--submit-unknown none` if the source still has the data |
| Run a command of an earlier release against an upgraded job | It can fail with `Invalid enum value 3`, and changes nothing. Upgrade that host |
| Carry over equal bytes under another sequence number | They are now submitted, and named. Renumbered batches have the producer `carried-over`, without a key |
| Run `log verify` on a job that an earlier release started from a weights-only file | It exits with 1 without the job's first model code. Install that, or run `log trim` |
| Have a relative path that starts with `name:/` | A URL is refused wherever a local path is expected. Make the path absolute |
| Parse `status --json` | `needs_upgrade` replaces `has_compute_fixes` and `compute_upgrade_error`. The halt reason `upgrade_refused` is new |
| Run `validate` | It computes each batch twice, and fails while a stage has one live server. It uses all of a stage's holders, each of which needs memory for one more copy of its weights. They get 14% of a busy core, where they got idle time. For a batch with over 1 GiB of activations at a boundary, lower `--rows-per-batch` |
| Search workers' logs for `validation_started` or `validation_ended` | They are `inference_started` and `inference_ended` |
| Run `forecast` or `evaluate` on a snapshot | The last digits can differ. `--output` is replaced atomically, so its directory must be writable |
| Drain a holder of a sharded job | It stays up to five steps longer, until its replacement has computed a shard and no stored layout needs it, if its deadline allows |
| Enlarge the state with `update` | It is refused if a worker's `max_disk_mb` is too small for it |
| Have over 120 holders | They send heartbeats less often, so a crash is noticed up to 0.1 s later, or 0.2 s above 240 |
| Have a scenario with `throttle_cpu` or `set_link` | Those no longer raise its stall limit from 5 s to 30 s |
| Filter traffic between workers | Open their port between all of them. They dial each other every 10 s, and one that cannot be dialed is reported and replaced |
| Have stages whose holders share a zone or a host | They spread out by themselves, which can cause copies just after the upgrade. `low_redundancy` warns until then |
| Share a worker's server with other processes | Its model now runs at niceness 19, and writes checkpoints at idle priority. `priority = "normal"` restores that |
| End a worker with SIGHUP | That now reloads its limits. Send SIGTERM |
| Rely on an export's mode 0600 | It now follows the umask, or the file that it replaces. Set `umask 077`, or pass `is_private=True` |
| Parse `check --servers --json` | It has only the recommendations. Run `check` without that option for the tests and the other fields |
| Parse `status --workers` | It has a new column before `NOTES` |
| Have changed a job's coordinators, and make backups | Run `change-coordinators` once more. It now also writes `store.endpoints` into each `coordinator.toml`, which a restore needs |
| Keep backups and set `log_retention_steps` | No trim goes beyond the newest backup. `backup --forget` ends that |
| Want workers to join with a token | Run `livestage init --update`, and copy each coordinator's `coordinator.toml` and its new `issuer.key` |
| Start a joining etcd member | Run `timeout 5 etcd --config-file etcd-join.yaml`, and then use `etcd.yaml`, as since `4c704af5`. Otherwise `change-coordinators` waits without end |
| Add a second host to a job that has run on one | Commits wait until every stage has been copied to it |

`forecast` and `evaluate` refuse an earlier release's weights-only export of a `WindowModel` that trained attributes or non-persistent buffers: use a
full-state export. Until its first update, an upgraded job validates one microbatch at a time.

## From 5548648

| If you | Then |
|---|---|
| Have an optimizer whose `state` has other containers than lists, tuples and dicts with string keys | Update the job to those first. Otherwise it halts at the new revision |
| Set `python` in the job | Upgrade livestage in that environment too, on every worker. Otherwise the job keeps the earlier computation, and `status` warns |
| Set `PYTHONHASHSEED` | Keep the same number on every worker, and for every command that runs the model |
| Count layers in a global variable or class attribute | `init` and `update` now refuse that, as `check` did. Pass the index as an argument |
| Run two workers on one host | A stage that has only one host is copied to a second. Without spares, training waits for that copy |
| Look for the producer `carried-over` in the log | Compare the prefix. The name now ends in a key of the batch's first producer |
| Run `rollback`, `log resubmit` or `history carry-over` | The command and all nodes must have this version. In an existing successor, repeat `log resubmit` once |
| Lose the coordinators' logs, but not the metadata store | No coordinator leads until you restore a log or run `history choose` |
| Send commands over HTTP | A ticket of another history, or one that was never issued, gets 400 |
| Edit a node's `manifest.json` | The node refuses it. Copy another node's |
| Run `init --update` for a job from a weights-only file | Put a coordinator's `initial.safetensors` in `fleet/nodes/NAME/` |
| Give a fed file an unrelated name, and either a new inode or, on a file system without creation times, further rows | The feed stops. Pass `--continue-file` or `--new-file` |
| Pipe `tail -f` into `feed -` | Pass `--follow`, so that a cut last line is not fed |
| Run `feed --steps` in a successor | Run `log resubmit` first. After a weights-only export, pass a new `--producer` to train on the same source again |
| Upgraded a job of 0.1 whose `build_stage` draws a plain attribute from a generator that its import seeds | That attribute returns to the value that it had in 0.1 |
| Start a successor of such a model from an earlier release's export, or from a weights-only export of a job that `5548648` started | It is refused until the job file sets `uses_import_seeds`. The error says which value |
| Run `update` or `rollback` during the upgrade | It is refused until all coordinators have reported this version |
| Start a new job of a `ModuleModel` or a split `nn.Sequential` | The same `seed` gives other initial weights. A running job and its successors keep their random constants, unless a successor sets `build_version = 2` |
| Have a model that trains differently when split, such as an optimizer with a global norm | The job continues, but `update` and `init` refuse it. Use `max_gradient_norm`, another optimizer, or one stage |
| List the feed or Prometheus in `operators` | It keeps all rights. Move it to `producers` or `monitors`, run `init --update`, copy its directory and `obsolete-keys.toml`, and restart it |
| Reissued or removed a key with an earlier release | It stays valid until `revoke` or `renew` |
| Use `deploy/alerts.yml`, or parse the status | Install the file again. The state `unresponsive` and the condition `stage_unresponsive` are new |
| Feed a zone such as `BST` in a title or column, or series that were merged | The feed stops. Pass `--ambiguous-zone`, or the `--id-column` or `--merge-files` that it prints |
| Resume your own model's `feed --steps` only after an update, or in a successor, that changes its batches | It may stop. Pass `--earlier-batches COUNTxROWS` with the number and the size of the earlier batches |
| Feed rows such as `Total` or `LEEDS Total` in a table without a column named like a time | The feed may stop. Delete a summary that was not fed yet, and otherwise pass the `--text-column` that it prints |
| Feed your own model a leading `Average`, `Sum` or `LEEDS Total` both with and without a time | The feed may stop at the row without one. Delete it if it is a summary, and otherwise pass the `--text-column` that it prints |
| Feed one file per poll, named like `pm_20240614_1900.csv`, for under 2.4 hours a day | The feed stops, since that number can be a device's. Pass `--merge-files` |
| Feed a `zone` column of regions that starts with `CT`, `ET`, `MT` or `PT` | The feed may stop. Pass `--text-column zone`, or add `--id-column zone` |
| Update the model's code | The feed stops. Install that code on its host, and restart it |
| Feed an unquoted row that starts with `# ` in a text column | It is refused. Quote the cell, or delete the line |
| Start a feed of your own model on notes whose first cells are numbers | The feed stops at their first word. Pass `--text-column` |

## From 88917a0 or ac6e081

| If you | Then |
|---|---|
| Sum over rows in `compute_loss` | It now gets the whole batch, so the loss and its gradient grow by a factor of the microbatch count. A mean is unchanged |
| Start threads when the model's module is imported | Start them in its class. Apply that with `livestage update` |
| Set the thread count, oneDNN, NNPACK or denormal flushing in model code | The call is ignored |
| Read a clock or the process id while the model is imported or built | You get a fixed value |
| Run a successor that 0.1 started | It keeps its predecessor's hyperparameters until an update |
| Start a job whose last stage returns no rows, or hides a loss from its output | It gets one microbatch, [unless you change the model](../docs/models.md#rule-6-rows) |
| Have files like `a.csv.gz` or `a.csv.1` in a fed directory | They are now fed. Move out those that should not be |
| Feed the forecaster a column that may be an id, or a rising series without a counter's name | Pass the `--id-column` or `--counter-column` options that the refusal prints |
| Feed a file whose dotted dates have two readings, such as `01.02.2024` or `31.01.24` | Pass `--date-order dmy`, and the feed continues |
| Fed a file whose times or `2G` cells were misread | It is refused. Pass a new `--producer` |
| Feed your own model a text column that starts with three cells like `NIL`, `missing` or `?`, or with dates in a newly read notation | Pass `--text-column` |
| Have an unfinished `feed --steps` on data that 0.1 misread | It is refused. Pass a new `--producer` and the remaining number of steps |
| Start a job from a full-state export | Run `log resubmit` before `feed`. Pass a new `--producer` to skip that, for a new standard input, or for new files with the names of files that 0.1 fed |
| Submit batches after `log resubmit` | Continue from `get_last_sequence`, not from 1: the successor inherits the sequence numbers |
| Run `log resubmit` on the only coordinator's directory of a 0.1 job | Pass `--coordinator-count 1` |
| Page on `status --check` | It now exits with 3 for any warning, such as a dead etcd member. To page only when training stops, test `severity == "critical"` in `status --json` |
| Route alerts by severity | `LivestageFeedIdle` is now `critical`, and `LivestageFleetTooSmall` is `notice` |
| Call `skip-step` or `skip_step` | It is refused unless that step is halted with `model_error` or `votes_disagree`, or is slow on every holder of a stage |
| Send commands from several clients | One that would undo a later command raises `ConflictError`. Over HTTP, send a `ticket`, or repeat the request after a 503 |
| Have a node with a DNS name that must bind one interface, or two on one machine and port | Set `listen_host` |
| Will run `livestage renew` | Allow the operator's host to reach etcd's port 2379 |

## Results of earlier releases that were wrong

Each row applies to `5548648`, and can apply to `88917a0` (0.1) and `ac6e081` if they have the feature. An upgrade corrects no committed step:
the log replays as it was written. To *train again*, upgrade, and then [roll back](../docs/updates.md#roll-back) with `--retrain`, or start a new job.
Misread or wrongly built batches are in the log too, so feed their source again instead of retraining them.

### Models

| If you | What went wrong | What to do |
|---|---|---|
| Added a parameter's view to a linear layer's output or to another parameter, or wrote through a view across a boundary | Gradients were wrong | Train again from a step before they mattered |
| Clipped an activation's gradient norm at a limit that the example batch did not reach | Each microbatch was clipped alone | Train again. A new job gets one microbatch. With shards, such a model is refused |
| Used `compute_loss_weight` with fully masked rows | Their layers missed momentum and decay, and a fully masked batch was skipped | Train again if that matters |
| Wrapped `step` of Adam or AdamW, listed a parameter twice, or read its state or the weights in a scheduler | The native update ignored that | Train again |
| Set `gradient_bits` with masked weights or sparsely used embeddings | Weights without a gradient drifted | Reset those weights |
| Started from a checkpoint with its own output head, such as Flan-T5's | The embedding replaced the head | Start a new job |
| Kept state in `__slots__`, named tuples, closures, a scheduler's dict or a loss module's buffers, or used TorchScript or `torch.empty` | A migration changed it, and those steps do not replay | Take a full-state export after the upgrade |
| Used `manual_seed`, a `deepcopy` across stages or a random constant in a `ModuleModel` | Initial weights or constants differed from the unsplit module's | Start a new job |
| Started a stage frozen, reassigned a buffer that an attribute uses, or used the module's methods, hooks or a tied name in `create_optimizer` | Training differed from PyTorch's | Train again |
| Split a model across a gradient hook, a `checkpoint` with noise, or a shared object or generator | Training differed from the unsplit model's | Run `check`, and split it elsewhere |
| Summed rows in a buffer with shards, or hooked a gradient across stages, in a branch that the example batch misses | The buffer had only shard 0's rows, or the gradient was wrong | Train again. Such a job now halts |
| Set a flag or counted calls in a buffer with shards, in a branch that shard 0 missed | The change was dropped | Train again if that matters |
| Clipped by a global norm in the optimizer, chose its settings by position, or used another stage's layer or a number from `get_inputs` in the loss | Training differed from the unsplit model's | Run `check`, correct the model, and train again |
| Read Adam's state in a hook or the loss, set the rate in `compute_loss`, or used `squeeze()` on microbatches of one row | Training differed from PyTorch's | Start a new job. Set the rate in a scheduler |
| Changed a frozen stage in a step hook, or kept a counter in an `argparse.Namespace` | The hook did not run, or a migration reset the counter | Start a new job, with the counter in a module |
| Combined a global gradient clip with random numbers in the optimizer | Each stage was clipped alone | Set `max_gradient_norm`, and train again |
| Accumulated gradients through the optimizer's `zero_grad` | Only the batch of each updating step was trained | Sum the gradients in the optimizer's `state`, and train again |
| Passed `weight` to `l1_loss` in a `ModuleModel`, outside its layers | The weight was ignored | Train again |
| Passed a NumPy array to a layer of a `ModuleModel` that writes to it | A later stage read the unwritten array | Train again |
| Split a module that iterates over a set of strings, as Gemma 3, ModernBERT and OLMo 3 do, or built parameter groups from one | Stages could swap tensors, holders disagreed, or the job neither restarted nor replayed | Train again. To replay an old log, try `PYTHONHASHSEED=1`, `2` and so on |
| Collected a term, such as an L1 penalty, from the stage's module in `compute_loss` | It covered only the last stage | Run `check`, return the term from the layers, and train again |
| Returned a similarity matrix from the last stage | The loss got one block for each microbatch | Start a new job, which gets one microbatch |
| Advanced a counter in `compute_loss` that `get_inputs` or an earlier stage reads, or stored a value of the first batch in another library's object | The reader kept the built value, or a migration lost the value | Run `check`, correct the model, and train again |
| Overrode `train()` | The override was not called | Train again if that matters |
| Drew a constant from an unseeded `random.Random()` that the model's import creates | Each process had another value | Start a new job |

### Updates and successors

| If you | What went wrong | What to do |
|---|---|---|
| Changed a group's own keys, a wrapped optimizer's settings, or an option that defines a buffer, by `update` or in a successor | The old value stayed. After a change of `log_scale`, forecasts were wrong | Update to the values that stayed, train a step, update to the intended ones, and export again |
| Updated a job whose optimizer decays its own rate, resumed a scheduler with `last_epoch`, or added one | The rate was reset, or the schedule shifted | Check the rate |
| Updated an option from which a step had filled a cache | The cache kept its values | Rename the attribute in an update. Such an update is now refused |
| Started a successor with another split or seed, of a model with a random attribute | The attribute was drawn again | Make it a buffer, and start the successor again |
| Set `spike_factor`, and updated the job or cancelled a rollback | Later spikes were trained on | Look for them with `log show`, and roll back |
| Ran `learning-rate` during a rollback that was cancelled | It overrode a later one | Run `learning-rate` again |
| Unfroze a stage of a job with `ReduceLROnPlateau`, or with an optimizer that counts its own steps | The stage trained at the initial rate, or its count began anew | Train again in a new job if that matters |
| Unfroze a stage in a successor, or after a rollback or skipped steps | It had another position in the schedule | Train again if that matters |
| Started a successor with another split, of a model with attributes in a layer without tensors | Those returned to their built values | Start the successor again |

### Feeds

| If you | What went wrong | What to do |
|---|---|---|
| Fed files that were moved, linked, compressed, restored or cut | Rows were fed twice, skipped, or cut in their last cell | Train again if that matters |
| Fed files whose header repeats within their first three rows, as after `to_csv(mode="a")` | The rows above a later repeat were skipped as titles | Feed the skipped rows in a new file. The feed does not return to them |
| Fed files with units such as `UTC,Mbps,ms`, or a line such as `ERROR,a,timeout` among the first rows | That line named the columns, and the rows above it were skipped | A file that was fed keeps its reading. New files get the header's names, so a model must use those, and the forecaster starts new series. The feed stops at a line that would hide rows |
| Fed `False`, or values that do not fit an integer tensor, through the default `build_batch` | `False` became true, and 300 became 44 | Train again. Such a value is now refused |
| Fed your own model a numeric column named like `num_comments`, `notes` or `description` | `build_batch` received strings | Feed the source again with a new `--producer`. A resumed stream keeps the text |
| Fed an elapsed time that passes 10^11 or 10^14, dates with six digits, a placeholder 0 among months, weeks or spreadsheet days, or a UTC offset in minutes | Rows were reordered and averaged, each month had a false gap, or forecast times were hours off | Forecast again, and train again if that matters. Such an offset now needs `--ambiguous-zone`, and `DDMMYY` is refused |
| Fed UTC times beside a site's zone, dates beside `busy_hour` or `peak_time`, or a failed poll as 2^64-1 | Times were shifted, rows were averaged, or a counter had a false peak | Forecast again, and train again if that matters. An upgraded feed draws a series with shifted times only from its later rows |
| Fed one series as spreadsheet days and as dates, or an id column whose first cells are empty | Rows were dropped or averaged | Train again if that matters. The feed now refuses such files, with the exceptions in the known issues |
| Fed a `cpu` column with a word in a file's first rows, or one file per device with numbers such as `20010345` in the names | The file's rows left their series, or devices were averaged | Forecast again, and train again if that matters. The feed may ask for `--value-column` or `--id-column file` |
| Fed failed or irregular polls, `Total` rows, mixed units, equal ids of different devices, `BST`, time ranges or months | Values, series or forecast times were wrong | Forecast again, and train again if that matters |
| Fed rows that start with `# `, overwrote a file such as `10.0.0.1.csv`, or compressed a file without its first rows | Rows were dropped or fed twice | Train again if that matters |
| Updated `log_scale` or the model's code under a running feed, or submitted a masked array | Batches kept the old scale or code, or lost the mask | Train again from that step |
| Fed copied rotated parts, a first row without numbers, a region named `West`, or files with reordered columns | The order, a row, the times or the columns were wrong | Train again if that matters. A `--steps` run on such files needs a new `--producer` |
| Resumed `feed --steps` with another batch size, or a successor's feed without its read log | Rows were repeated or skipped | Train again if that matters |
| Fed a stray quote, a last row in UTF-16, or dates such as `24-Jun-14` with the year first | Rows were lost or got another row's value, or the dates were wrong | Train again if that matters |

### Exports, forecasts and validations

| If you | What went wrong | What to do |
|---|---|---|
| Used `export --pretrained` with an untied head | The head was dropped | Export again |
| Ran `forecast --job` with parameters in a list, or `validate --every` across an update | The results were wrong | Run them again |
| Passed `predict_values` an array of unsigned integers, or of signed ones whose differences overflow | The forecast was wrong | Forecast again |
| Ran `forecast` on a series with empty last rows, with `YYYYWW` times, or with months on the 29th or 30th that end in February | The times were wrong. With `YYYYWW`, the feed also saw a gap of 48 slots in each year | Forecast again |
| Ran `forecast` or `evaluate` on a model that trains attributes or non-persistent buffers | Those had their built values | Run them again on a full-state export |
| Validated across an update, or a model with padded encoders or attributes that steps change | The result differed from PyTorch's on the export | Validate again |
| Assigned a buffer that was built as `None` | Exports lacked it, and a NaN in it was committed | Export again. After a NaN, roll back |

### Logs, copies and recovery

| If you | What went wrong | What to do |
|---|---|---|
| Ran `rollback --retrain` that was interrupted or failed | It could commit and omit batches, which retention could delete | Compare the batches of producer `retrain-STEP` with your ranges |
| Ran `log resubmit` or `history carry-over` | Skipped and rolled-back batches were trained on, and batches behind a damaged file omitted | Repeat the command on the old directories, before a trim, to add the omitted ones |
| Keep copies from `log copy` or `export --keep` | A copy could lack up to 2,304 steps, or be damaged, truncated or of another history, and still verify | Take new ones. In a script, export before `log copy`, and trim last |
| Added a coordinator to a job with `initial_snapshot`, or ran `history choose` | A coordinator could get another snapshot, or a log of two histories | Run `log verify` |
| Ran two workers of a sharded stage on one host | A defect of that host could commit a wrong step | Run `livestage replay` on a copy of the log |
| Restored or emptied coordinators' disks, or had a flipped bit in the SQLite file | Acknowledged batches could be lost or trained on twice, with no error | Run `log verify`, and compare the log with what your producers sent |
| Ran `history carry-over` twice at the same time, or with directories of two histories | Batches were trained on twice, or omitted | Repeat the command to add the omitted ones |

### Only in 88917a0 or ac6e081

`5548648` fixed these.

| Release | If you | What to do |
|---|---|---|
| Both | Trained a module that was built in eval mode, so without dropout | Update with `training_mode = true` |
| Both | Shared memory between parameters of two stages, which trained separately | Assign one `Parameter` to both layers in an update |
| Both | Fed dotted dates with the month first, or the forecaster counters, failed polls or changing attributes | Forecast again, and train again if that matters |
| 88917a0 | Used a masked, weighted, contrastive or injected loss, parameter hooks, aliased outputs, or edits of the batch | Train again |
| 88917a0 | Started a full-state successor with other hyperparameters, which were ignored | Apply them with an update |
| 88917a0 | Fed zones such as `UTC+02:00`, units, a second id column, or cumulative counters | Forecast again, and train again if that matters |
| 88917a0 | Restored a majority of coordinators from old disks, which lost batches, or ran `log resubmit`, which could add one | Compare the log with what your producers sent |

## What the fixes of 4c704af5 cost

These are the medians and ranges of three alternating runs of 5548648 and 5ef02b1, on an idle host with 32 cores:

| Work | 5548648 | 5ef02b1 | Command |
|---|---|---|---|
| A step of a stage of 1.5 GB | 323 ms (293 to 330) | 353 ms (326 to 359) | `python -m benchmarks.stage_step --width 3232 --tokens 64 --microbatches 4 --cores 4 --steps 12` |
| A step of a stage of 15 MB | 53 ms (49 to 60) | 51 ms (50 to 56) | `python -m benchmarks.stage_step --steps 12` |
| Feeding 200,000 rows | 9.4 s (8.8 to 10.0) | 14.3 s (13.7 to 14.7) | `python benchmarks/feed.py --rows 200000` |

- An acknowledgement waits for a worker's witness. In a closed loop on one busy host, a step of a small model took 47 to 59 ms instead of 37 to 51.
  It waits for as long as the disks of all live workers hang.
- A coordinator that was absent for over 32 elections of an earlier release may have a second history, and rejoins only once its data directory is renamed.
- A linear layer copies its operands, except in the built-in forecaster. A subclass of `LRScheduler` selects PyTorch's slower Adam.
- A single coordinator's log takes twice the space. Coordinators keep one or two more snapshots after an update.
- During a rollback, a holder needs memory for one more state, and a `max_disk_mb` of 3.2 states.
- The feed syncs its read log after each read, and reads a changed file again. Replay starts an interpreter for each later revision.
- If a model's constructor seeds PyTorch, each stage's build draws the whole module's random numbers.
- A coordinator that has been cut off for 20 s serves no log, snapshot, manifest, commit, event or validation result.
- The feed requests the job's revision for each batch. An update of a library stops a running feed.
- `safe-to-stop` takes up to about 6 s. `revoke` takes 25 s while a coordinator or a stage's member does not answer.
- A worker that has heard no leader for 20 s serves no state, so an export waits during such an outage.
- The comparison with the unsplit model needs space for the weights in `TMPDIR`, and [lengthens](bugs/acceptance-test-omitted.md) `check`, `init` and `update` of a large model.
- A validation runs each batch whole, unless the model defines `compute_loss_weight`.
- A worker without the job's number in `PYTHONHASHSEED` starts its model's process with a new interpreter, and commands that run a model restart theirs once.
- Commits wait while only one host of a stage is live. `recover` waits for a second one.
- On saturated links, a crash is noticed up to 5 s later. Steps can be delayed by up to 2 s each while such a stage's learners copy.
- No trim deletes `batches.index`, which grows by 40 bytes a step. Each `log copy` has up to 2,304 more steps.
- With `gradient_bits` below 32, each block with a zero takes 8 more bytes.
- The first step in which a shard changes a buffer of your own runs that shard's passes up to seven times.
- A model that clips an activation's gradient norm gets one microbatch in a new job, even if the limit is never reached.
- A parameter that an update freezes keeps its Adam moments, so the state does not shrink.
- PyYAML is a new dependency.
