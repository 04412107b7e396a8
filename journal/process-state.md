# Clocks, flags and global caches in a step

## Problem

A branch that the example batch did not reach could read a clock, set a flag or fill a cache from its data. Holders then
disagreed, or agreed on a step that did not replay. Logging the time had to keep working.

## Clocks, process ids and entropy

| Option | Result |
|---|---|
| Refuse every read | Not built: it refuses logging |
| Give model code only a deterministic clock | Not built: logged durations are false, and a schedule by wall time silently changes |
| Return a `float` subclass that tracks its uses | Not built: `torch.tensor` and `math` read it without a call |
| Verify each call site once | Not built: `now().hour == 3` passes, and later commits on every holder |
| Repeat the step with substitutes, and compare (chosen) | Every committed step equals its replay. It doubles the stage's compute |
| Skip that when the source shows that the value is only logged (chosen) | `print(time.time() - start)` costs nothing. A timer in an attribute is still repeated |

## Global caches

Storing globals in the state would be exact for one stage, but a counter that two stages share would be silently wrong.
Emptying them after each step would silently restart a first-call flag. So a cache may hold only constants. The test
empties it, fills it from a step with other seeds, weights and inputs, and repeats the real step. A constant that one
function sets and another only tests passes that, so the source is searched for such a reader.

## Edits of the batch

The first stage knows what it edited and the last knows what it read, so neither can refuse alone. Sending the edited
tensors as further outputs was shorter than a refusal, and also carries gradients and shared memory.

## Cost

A model of three tiny stages, 96 passes a step, best of 150 steps, three alternating runs on a host with load 23 to 35:
0.152, 0.145 and 0.168 ms a pass before, and 0.173, 0.178 and 0.287 after. `benchmarks.stage_step` at width 320 gave 41 to 52 ms
before and 32 to 52 after, and at width 1,024 171 to 210 and 174 to 199, so the host's noise hides the difference.

## Wrong guesses

- Replacing `torch._C._set_mkldnn_enabled` did not reach `torch.backends.mkldnn.enabled`, which holds the original.
- A timer in an attribute looked like a counter of microbatches, and cost the job its microbatches.
- Parsing the source at the first read added 0.4 s to the first duration that the model measured.
