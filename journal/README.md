# Journal

Each entry records one design decision or study: the problem, the options that were tried, and their figures. An entry describes
the code at the time that it was written. [The manual](../README.md#manual) describes the product today.

## Measurements

- [Measurements: the reference job, stalls, replay and export](measurements-fleet.md)
- [Measurements: step times and fleet changes against other systems](measurements-steps.md)
- [Measurements: copy strategies, pacing, sources and holder counts](measurements-migration.md)
- [Measurements: kernels, the codec, the transport, clients and restarts](measurements-components.md)
- [The reference job on separate machines](reference-job.md)
- [Comparing with torchrun, torchft and PyTorch's pipeline](peers.md)
- [The baseline](baseline.md)
- [Stalls and CPU against release 0.1](release-comparison.md)
- [Learning tests of the approximations](learning-tests.md)
- [Predicting the step time](step-time-prediction.md)

## Protocol and coordinators

- [How protocol code reaches the outside world](protocol-structure.md)
- [The protocol's terms, thresholds and special cases](protocol-details.md)
- [The worker and the leader as state machines](state-machines.md)
- [What a step record holds, and for how long](step-records.md)
- [One watermark instead of six rules](one-watermark.md)
- [Leader election and the metadata store's transactions](leader-election.md)
- [Metadata stores: failover, size and SQLite's lock](metadata-stores.md)
- [The coordinators' log](log-replication.md)
- [Large batches and the refill of a log](large-batches.md)
- [Coordinators that forget](store-copies.md)
- [One history](one-history.md)
- [Commands take effect once and in order](command-order.md)
- [Changing the coordinators](coordinator-changes.md)
- [The leader's CPU at 1,000 servers](leader-cpu.md)

## Faults and placement

- [One failure detector, and releases that cost nothing](one-failure-detector.md)
- [Which holder a tensor comes from](source-switching.md)
- [Slow machines on the critical path](racing-replicas.md)
- [Streams that fill a link for over a second](saturated-links.md)
- [Two faults, and one copy's time](overlapping-faults.md)
- [Slow calls and hung loads](slow-calls.md)
- [Placement and membership changes](placement.md)
- [How many holders a stage has](holder-count.md)
- [Stages that did not regain their holders](redundancy.md)
- [Keeping a stage whose holders all leave](drain-deadlines.md)

## Migration, export and recovery

- [How a learner catches up, and what a holder writes](migration.md)
- [Pacing a copy, and choosing its sources](pacing.md)
- [The full-size handoff](full-size-handoff.md)
- [Bounding a holder's memory](memory-bound.md)
- [Export: one step from a moving pipeline](export.md)
- [The stall that followed the export](export-stall.md)
- [Offline replay](replay.md)
- [Restart time at any load](restart-time.md)
- [Automatic snapshots](automatic-snapshots.md)

## Shards

- [Shards in the worker](shards-in-the-worker.md)
- [The gradient of a sharded step](sharded-gradients.md)
- [Separate quorums for shards, sums and states](shard-quorums.md)
- [Assigning shards, and placing their holders](shard-placement.md)
- [The gradient codec](gradient-codec.md)

## Models

- [A step that equals the unsplit model's](exact-steps.md)
- [Clocks, flags and global caches in a step](process-state.md)
- [User code in an executor process](executor-process.md)
- [Splitting an unmodified module](unmodified-modules.md)
- [Tied parameters, and a snapshot in another split](tied-parameters.md)
- [Accepting published models](published-models.md)
- [Job revisions](revisions.md)
- [Validation on the fleet](validation.md)

## Numerics and step speed

- [The numerics profile](numerics-profile.md)
- [The matrix product](matrix-multiply.md)
- [int8 products](int8-products.md)
- [One stage's step](stage-step.md)
- [Step speed against PyTorch's pipeline](step-speed.md)
- [A step's critical path](critical-path.md)
- [The latency of one pass](pass-latency.md)
- [The cost of a hop](hop-cost.md)
- [From the last backward pass to the next forward pass](step-tail.md)
- [Layer speed under the numerics profile](layer-speed.md)

## Network

- [Transport: sockets, TLS and TCP settings](transport.md)
- [The transport's CPU time](transport-cpu.md)
- [Getting BBR, and running without it](congestion-control.md)
- [Where a node listens](listening-addresses.md)
- [Renewing certificates](certificate-renewal.md)

## Feed and forecaster

- [The feed](feed.md)
- [A feed that needs no old files](feed-checkpoint.md)
- [Streaming a large file, and `copytruncate`](feed-speed.md)
- [Files that were misread](csv-misreads.md)
- [One role for each column](column-roles.md)
- [The forecaster and its sized variants](forecaster.md)

## Operations

- [The client, the API and the commands](client-and-api.md)
- [Health, and the event history](health-and-events.md)
- [False health reports](false-health-reports.md)
- [Stalls and loss spikes on the dashboard](curve-extremes.md)
- [The curve of trimmed steps, and loading stages](trimmed-curve.md)

## Tests, audits and reviews

- [Deterministic simulation](simulation.md)
- [A 1,000-server testbed on one host](testbed.md)
- [Fault tests on real processes](faults.md)
- [The fault matrix with shards](sharded-fault-matrix.md)
- [Audit of the promises](promise-audit.md)
- [Audit of the operator's actions](operator-audit.md)
- [Audit of shards, int8 and the history commands](shard-audit.md)
- [Audit of updates and rollbacks](revision-audit.md)
- [Design review](design-review.md)
- [Review against the dependencies](dependency-review.md)
- [Review of the caveats](caveat-review.md)
- [A new user's trial](new-user-trial.md)
