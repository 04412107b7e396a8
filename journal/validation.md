# Validation on the fleet

**Problem.** A point of a validation curve needed an export: 8 GB of weights for the reference job, and a machine that holds them.

[Forecasts from the running fleet](fleet-inference.md) later replaced the relay, the single holder and the idle priority. [Live accuracy](live-accuracy.md) describes `--follow`.

| Option | Outcome |
|---|---|
| Evaluation passes in the training executor | Not built. `eval()` and caches change tracked attributes, a hang would stop a holder, and the step would wait |
| A second process that reads the pinned image throughout | Not built. A large worker has memory for one image beside the step's two. A checkpoint spills the pin to disk, so a validation of minutes would need a fourth image or never finish |
| A second process that copies the weights and ends the pin | Chosen. The built module has that memory anyway |
| Holders send activations to each other | Not built. It needs routing and repair between workers. The client's relay needs none, but its link bounds the rate: by calculation 2 GB each way for a batch of 8,192 tokens in the reference job |
| The job's int8 products and rounded boundaries | Not used. Users deploy the export, and compare approximations by the validation loss |

Results share the event history's storage, so no transaction of the job depends on them, and they are lost with the store.
TensorBoard files are written by a client from the API: coordinators need no further dependency, and `tensorboard` with its dependencies is 162 MB.

## Measurements

`benchmarks/validation.py`, on a host with a load average of 24 to 180 on 32 cores. [measurements-components.md](measurements-components.md#validation) has the final figures.

| Version | Stage, holders | Longest step in three rounds without; with validation, s |
|---|---|---|
| `clone()` of the pinned weights | 152 MB, 3 | 0.39, 0.40, 0.45; 0.40, 0.43, 0.44 |
| The same | 993 MB, 2 | 1.79, 2.28, 1.76; 2.07, 2.45, 1.93 |
| A copy into memory that was faulted in before the pin | 993 MB, 2 | 1.99, 2.38, 1.67; 2.24, 2.20, 1.71 |

With `clone()`, a run with three holders of 993 MB had to repeat a validation, because the worker ended its process. The likely cause is that
the page faults, at idle priority, outlasted the pin. With the prefaulted copy, none of six such validations was repeated.

## What I had not expected

- A holder that is frozen while its client gives up can miss the `CLOSE`. The next validation then waited 30 s for the lease, in four of
  four trials with a freeze during the load. That costs only time, so it stays.
- Four test layers register hooks or call `backward` in every forward pass, and so raise under `no_grad`, as they do in plain PyTorch. Keeping
  autograd on would accept them, at the price of the graph's memory in every model.
