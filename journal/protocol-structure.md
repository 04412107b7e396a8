# How protocol code reaches the outside world

## Problem

The same worker and coordinator code has to run in production and in a deterministic simulator, and the
simulator should cover as much of it as possible, including the order of writes, syncs and renames.

## Options

| Option | For | Against |
|---|---|---|
| `handle(event) -> list[Action]`, the starting design | Every effect is a typed value | A worker has about 25 kinds of disk and compute work. Each needs an action, a success event, a failure event, a branch in the production shell and one in the simulator. Storage code would sit in the shell, outside the simulation |
| Coroutines on a simulated asyncio loop | Sequential code | State can change at every `await`, and determinism depends on asyncio's internals |
| Synchronous code with an injected `Environment` and `FileSystem` (chosen) | Real storage code runs in the simulator, so a missing `fsync` fails a test | Effects are closures, so a trace shows messages and log events but not actions |

Only the last was built; this choice rests on the reasons above and not on a measurement.

## Level-triggered messages

Every message states current state (a view, a heartbeat, a subscription position, an announcement) and is
repeated until its effect shows. The transport may therefore drop anything, and a reconnect needs no
protocol of its own. A worker has one `advance()` that runs after every event and looks only at state.

## A wrong guess: capturing state is expensive

The first stepper treated `capture()` as a 0.1 s copy, and scheduled it into the pipeline bubble, only when
a rollback, pin or checkpoint might need it. The executor then wrote each update into a new image instead
of in place, which makes a capture free. That removed the scheduling code and every "no image yet" branch
of rollback. The cost is that a flipped bit in the live weights is also in the rollback image, so that
repair comes from the checkpoint and step records.
