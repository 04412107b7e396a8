# Slow calls and hung loads

## Problem

An audit reproduced three stops:

- The watchdog timed only the calls of a step. An executor or template that hung during a load was never interrupted.
- A template that restarted while the model's package was missing refused every later executor.
- A correct batch of ten times the usual size was interrupted repeatedly, and halted the job for 90 s with the advice to skip it.

## Slow or hung

Only the chosen option was built.

| Option | Verdict |
|---|---|
| Never interrupt | One hang on one of two holders stops the job ([state-machines.md](state-machines.md)) |
| Scale the timeout by the batch's size | Misses a slow first step, and costs that are not linear |
| Watch the executor's CPU time | A busy loop looks alive, and a wait for I/O looks hung |
| Compare the holders | Chosen. They run the same call on the same bits, so a delay that all have comes from the batch |

A heartbeat names the step of a call that has run for 3 s. When all live holders with the head do, and at least two, the
view says so. The threshold is far below the 20 s timeout because holders do not start a call together.

Suspending the timeout only while the view says so would interrupt the second holder as soon as the first returns. So the
time that all spent in the call becomes the step's expected duration, and the others get three times that.

Costs: a batch that hangs every holder no longer yields a stack, since only an interruption writes one. A worker that
replays a slow step alone, and a build that takes over 20 s, are interrupted until the tripled timeout suffices.

## Templates

Replacing the template at every interruption would add its imports to every skip. The worker instead pings it before it
requests an executor, and replaces one that is silent for 1 s, has refused the job, or is still loading 10 s after an
earlier request. At a worker's start the timeout is 60 s, because many workers may import PyTorch on one host at once.

## Results

One run each, on a host with a load average of 30, with two holders a stage and no spare.

| Fault | Longest time without a commit |
|---|---|
| The executor stops during its load | 20.9 s |
| The template stops | 26.8 s |
| The package returns after the template's restart | 5.5 s |

## Hangs on every holder

In seed 200228, all three executors of a stage hung in one step. That looked like a slow batch, and nothing committed. Only a second
attempt can tell the two apart.

| Option | Verdict |
|---|---|
| A spare tries the step | Needs a spare and a copy |
| Every holder restarts once | Delays a slow batch even where holders are redundant |
| One holder restarts with a doubling timeout | Can triple the time of a slow call with two holders |
| One holder restarts once, after 10 s. If it then becomes idle without such a call, the others restart | Chosen. The seed commits 13 s after its previous step |

A call of over 10 s now takes 10 s longer if the commit needs that holder. A hang that recurs after the restart counted as the batch's, until
[the restarts were repeated](progress-clocks.md#an-executor).

## When a failed call is reported

| Model code | Is reported | `status` prints |
|---|---|---|
| Raised an exception, or broke [a rule](../docs/models.md#the-contract) | At the second failure in a row | The traceback, or the rule |
| Ended its process: a crash, an exit, or a kill for memory | The same | The signal or exit status, and the stack if there is one |
| Hung, but [not on every holder](../docs/operations.md#a-slow-step) | Once one call has run for 20 s, and for three times the worker's last step. Each further attempt gets three times as long | The duration, and the stack of the interrupted call |

A call of model code that is slow on every holder of a stage, as with a large batch, is left running. One holder restarts
it every 10 s, in case all have hung. If it then returns, the others restart too. Otherwise it finishes after them, so with two holders the step's first slow call takes up to twice its time. `status` reports
`step_stuck`, and `status --json` lists the stage in `slow_stages`. Wait, or run `livestage skip-step` if the batch
makes the model hang.
