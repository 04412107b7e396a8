# The worker and the leader as state machines

## Problem

`StageSession` and `Leader` were each one mutable object spread over many files. `StateSupplier` took eight
collaborators, six fields of `PinServer` were assigned from outside, a disk thread wrote the copy's version, and the
worker called `gc.collect()` to free a closed session. Shards and live upgrades each add states to that.

## Options for the worker

| Option | Result |
|---|---|
| Keep closures on `Environment.submit`, and only tidy ownership | Every callback is a bound method, so cycles and cross-thread writes stay possible. Not built |
| One action and two events for each of about 25 kinds of work | Rejected in [protocol-structure.md](protocol-structure.md): storage code would leave the simulator |
| A few generic actions. Blocking work is a task object with its inputs as fields and a `run(file_system)` or `run(executor)` method, and comes back in one event (chosen) | Real storage code still runs in the simulator. A task cannot reach a machine, so no other thread can change one |

Cancellation is a flag on the task, which replaced nested scopes. No part has a timer: everything that waits is checked
on a 0.1 s tick, which the heartbeat needed anyway. The stepper had three ways to recover (abort, roll back, discard),
and has one now: drop the affected steps and load the newest remaining image. That also covers a dead executor.

The leader kept its one transaction in flight. Its parts return proposals and verdicts instead of calling each other
back, and `Views` compares what it would send with what it sent, instead of being told through flags in `Fleet`.

## What failed

- The driver raised every `InvariantError` of the executor. Passes are queued ahead, so after one raised, the next was
  out of order and stopped the worker. The simulator missed it, because its executor's order check was an ordinary
  exception. It is an `InvariantError` there now, and the driver ignores the errors of cancelled tasks.
- Without `gc.collect()`, 60 aborted migrations leaked up to eight descriptors. The parts had no cycles, but an exception
  does: its traceback holds the frame that holds it, and with it the task and the executor's channel.
- A hung call was first reported but left running, since it cannot be told from a slow one. Seed 158 hung once on one
  of two holders with no spare, and never resumed. Interrupting always, with a timeout that triples, ends both cases,
  and gives the operator the stack.
- A hung batch made the leader add a holder to one stage after another. It now adds none while all holders of some
  stage are inside a call.

## One estimate

Five modules judged catch-up, by bytes, by a 4 s trend, by a 5 s pace and by an 8 s lag sample. All were forms of
`time = (copy + lag x step) / (1 - step / period)`. The learner evaluates it, and the throttle inverts it for the period.
The first throttle aimed at the deadline itself, so the learner arrived with 6 s to spare and the leaver, which needs a
gap between two steps, missed it. It now aims 5 s earlier and keeps its delay until the leaver has gone.

The idle and divergence timeouts stayed apart from the estimate. A learner that is merely slow must not get a
competitor for its link after 10 s, and one that receives nothing must.
