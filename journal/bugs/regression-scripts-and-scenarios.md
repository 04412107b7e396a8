# The regression scripts and scenarios on 0.5.0

The 251 scripts that reproduce earlier bugs ran once at `af784995`, with default settings. The three about uneven fleets are not among them.
Up to eight ran at a time on 12 to 15 shared cores, at a load average of 70 to 110 on 32 cores. 241 passed. None showed a loss or a wrong answer.

| Scripts about | Passed in the first run |
|---|---|
| Lost data, wrong answers and security | 158 of 161 |
| Halts and stalls | 66 of 71 |
| Stalls and failed starts that were found at `4c704af5` | 6 of 8 |
| Status, alerts and advice | 11 of 11 |

## The ten that did not pass

| Script | First run | Cause | Afterwards |
|---|---|---|---|
| `drain_during_long_step` | No release in 80 s, also in a second run | The audit of a new holder, below | Open |
| `one_holder_returns_after_stage_crash` | 35.1 s, with a limit of 30 | A known issue, with the same figure as at `5548648` | Open |
| `restart_during_update_imports_model_three_times` | 32.5 s, with a limit of 30 | A known issue. The source also had no bytecode cache yet | 28.0 s in a second run, with the cache |
| `earlier_learning_rate_overrides_later` | It does not reach its trigger | As at `4c704af5` | Not run again |
| `global_mask_growth_halt` | `check` refuses the model | The contract's state rule | Passes with the mask in `scratch_attributes` |
| `shards_discard_scheduled_attribute` | Halts at step 10 | The state rule | Passes with the temperature in a buffer |
| `resplit_drops_attributes` | `init` refuses the model | The state rule | Passes with the counter in a buffer |
| `buffer_assignment_overwrites_old_tensor` | Halts at step 2 | The state rule | Passes with the cache in `scratch_attributes`. With persistent buffers instead, it halts; see below |
| `slow_coordinators_repeat_elections` | Its mock workers raise | `Vote` has a new field | Passes once the mocks send it, apply view deltas and answer probes. No election, and 3.3 s between commits beside four busy processes |
| `leader_saturates_at_2000_workers` | The same | The same | Passes three of three runs at `e4148680`: 0.58, 0.66 and 0.66 s of overhead, no election, and 0.61 to 0.66 cores for the leader |

## Open: a new holder's audit delays a drain

The script's layers sleep for 7 s, so a step takes 14 s. The successor was promoted 5 s after the notice, but its first step took 42 s. The audit of a new
shape runs the `forward` of both stages twice, and placeholders remove only the time of tensor operators. The throttle recovers 4 s a step, so the deadline passed.
The old holder stayed, and commits continued.

With a sleep that the audit skips, the script passes with a stall of 1.4 s. A real model pays 3 to 4 s ([measured here](../model-contract.md)).

A fix needs the audited shapes in the stored state or in the view. Skipping the example batch's shape is not enough, since `check` has not audited an upgraded job.
The test is `test_new_holder_does_not_audit_the_shape_of_a_committed_step`.

## Open: an attribute that refers to a reassigned buffer

A step assigns a new tensor to a persistent buffer, and an attribute still refers to the old one. The built tensor takes the new values, so the attribute
[gets a copy of the old ones](restore-changes-object-identity.md). The state rule compares identities, and refuses the next step. The losses until then equal PyTorch's.
With `clone()`, the model trains as in PyTorch. The test is `test_attribute_keeps_the_tensor_of_a_reassigned_buffer`.

## Scenarios

Each ran once and passed, with every event exercised, no violation, and a replay to the same bytes. `evening_reclaim` ran at `e4148680` on 18 shared cores,
and the others at `eeec1d80` on 15. Their files differ from those of the same names in `examples/scenarios/`.

| Scenario | Servers | Steps | Longest stall | Usual step | Completed migrations |
|---|---|---|---|---|---|
| `evening_reclaim` | 240 | 190 | 1.2 s | 1.1 s | 46 of 46 |
| `mass_crash` | 240 | 85 | 5.3 s | 4.6 s | 19 of 19 |
| `last_holder` | 24 | 40 | 14.1 s | 0.7 s | 2 of 2 |
| `saturated_handoff` | 20 | 188 | 0.7 s | 0.5 s | 5 of 7 |
| `lost_stage` | 16 | 55 | 1.3 s | 0.5 s | 6 of 6 |
| `stage_group_leaves` | 9 | 81 | 2.2 s | 0.4 s | 3 of 3 |
| `full_size_handoff` | 8 | 70 | 0.6 s | 2.8 s | 1 of 1 |

The usual step is the warm-up's median, which a stall excludes. The cores were saturated during the warm-up of `mass_crash`, so its stall is understated, and its backlog reached 19 steps.
In `saturated_handoff`, the leader also replaced four holders that delayed every commit, with no injected fault. Two of those copies ran at the end.
