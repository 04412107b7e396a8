# Journal

Each entry records one design decision or study: the problem, the options that were tried, and their figures. An entry describes
the code at the time that it was written. [The manual](../README.md#manual) describes the product today.

## Measurements

- [Measurements: a summary up to `ef3d5460`](measurements-summary.md)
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
- [Sizing a job in a minute](sizing.md)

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
- [Batches have an origin](batch-origin.md)
- [Changing computed bits without losing a job](compute-version.md)
- [Every case of an upgrade](upgrade-cases.md)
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
- [Progress clocks](progress-clocks.md)
- [Placement and membership changes](placement.md)
- [One reconciler and one copy queue](reconciler.md)
- [How many holders a stage has](holder-count.md)
- [Stages that did not regain their holders](redundancy.md)
- [Keeping a stage whose holders all leave](drain-deadlines.md)
- [Why a step is late](late-steps.md)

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
- [Backups](backups.md)
- [When a learner is too slow](slow-learners.md)

## Shards

- [Shards in the worker](shards-in-the-worker.md)
- [The gradient of a sharded step](sharded-gradients.md)
- [Separate quorums for shards, sums and states](shard-quorums.md)
- [Assigning shards, and placing their holders](shard-placement.md)
- [The gradient codec](gradient-codec.md)

## Models

- [A step that equals the unsplit model's](exact-steps.md)
- [One acceptance test](acceptance-test.md)
- [A contract for model code](model-contract.md)
- [Clocks, flags and global caches in a step](process-state.md)
- [User code in an executor process](executor-process.md)
- [Splitting an unmodified module](unmodified-modules.md)
- [Tied parameters, and a snapshot in another split](tied-parameters.md)
- [Accepting published models](published-models.md)
- [Job revisions](revisions.md)
- [A new split of a running job](new-split.md)
- [The update and schedule rules, and the upgrade to them](contract-upgrade.md)
- [Validation on the fleet](validation.md)
- [Live accuracy](live-accuracy.md)

## Numerics and step speed

- [The numerics profile](numerics-profile.md)
- [The matrix product](matrix-multiply.md)
- [int8 products](int8-products.md)
- [Checked products in place of a second computation](checked-products.md)
- [int8 products without VNNI](avx2-products.md)
- [One stage's step](stage-step.md)
- [Step speed against PyTorch's pipeline](step-speed.md)
- [A step's critical path](critical-path.md)
- [The latency of overlapped steps](step-latency.md)
- [What a reclaim and a return made steps wait for](planned-stalls.md)
- [The odd holder, and what else uneven servers cost](odd-holders.md)
- [A slow lone survivor of a sharded stage](lone-survivor.md)
- [Stalls at full size with `"auto"` and an update delay](full-size-stalls.md)
- [Sources other than CSV files](feed-sources.md)
- [Outliers in the operands of int8 products](int8-outliers.md)
- [The speed of users' models in int8 steps](user-model-speed.md)
- [Threads that lose their CPU](stolen-cores.md)
- [A holder's step against the hardware limit](holder-roofline.md)
- [Predicted weights in the state image](update-delay.md)
- [Slow servers](slow-servers.md)
- [Shard layouts that follow the fleet](shard-layouts.md)
- [Quantiles and covariates](planning-forecasts.md)
- [The leader with overlapped steps](pipeline-depth.md)
- [Overlapped steps](overlapped-steps.md)
- [Forecasts from the running fleet](fleet-inference.md)
- [Where the time goes on 240 machines](time-table.md)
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
- [Join tokens](join-tokens.md)

## Feed and forecaster

- [The feed](feed.md)
- [A feed that needs no old files](feed-checkpoint.md)
- [Streaming a large file, and `copytruncate`](feed-speed.md)
- [Files that were misread](csv-misreads.md)
- [One role for each column](column-roles.md)
- [A series is a set of observations](series-store.md)
- [A stored schema for CSV input](feed-schema.md)
- [The feed's position and the identity of files](feed-identity.md)
- [The forecaster and its sized variants](forecaster.md)
- [Outliers in a forecast's history](forecast-outliers.md)
- [One rule for each fault, in all sources](source-rules.md)

## Operations

- [The client, the API and the commands](client-and-api.md)
- [Health, and the event history](health-and-events.md)
- [Naming a slow holder in the status](naming-a-slow-holder.md)
- [False health reports](false-health-reports.md)
- [Stalls and loss spikes on the dashboard](curve-extremes.md)
- [The curve of trimmed steps, and loading stages](trimmed-curve.md)
- [The limits of access control that remain](access-limits.md)

## Tests, audits and reviews

- [Deterministic simulation](simulation.md)
- [A 1,000-server testbed on one host](testbed.md)
- [The time of `make test`](test-time.md)
- [A false P1 violation at the end of a run](final-disks.md)
- [Fault tests on real processes](faults.md)
- [The fault matrix with shards](sharded-fault-matrix.md)
- [Audit of the promises](promise-audit.md)
- [Audit of the operator's actions](operator-audit.md)
- [Giving way to the radio workload](giving-way.md)
- [Audit of shards, int8 and the history commands](shard-audit.md)
- [Audit of updates and rollbacks](revision-audit.md)
- [Design review](design-review.md)
- [Review against the dependencies](dependency-review.md)
- [Review of the caveats](caveat-review.md)
- [The size of the source](source-size.md)
- [A new user's trial](new-user-trial.md)
- [The regression scripts and scenarios on 0.5.0](bugs/regression-scripts-and-scenarios.md)
- [Limits that no rule removes](undecidable-limits.md)

## Bugs

One file for each: who found it, how it showed, its cause, its fix and its test.

- [24-Jun-14 was always read with the day first](bugs/feed-two-digit-year-before-a-month-name-is-no-day.md)
- [A category was skipped as a subtotal after an upgrade](bugs/feed-category-dropped-after-upgrade.md)
- [A cut link within a sharded stage made the step time grow exponentially](bugs/cut-gradient-link-inflates-timeout.md)
- [A replay kept waiting for a holder that no worker reaches](bugs/replay-waits-for-isolated-holder.md)
- [Unreachable learners kept a healthy spare from a reclaimed stage](bugs/drain-takes-unreachable-learners.md)
- [A drain stopped a sharded job in which a holder reached only the leaver](bugs/blocked-drain-stops-sharded-job.md)
- [A leader with a full or refilling disk blocked `recover`](bugs/full-leader-disk.md)
- [A leader with a hung disk answered no read of the log](bugs/hung-leader-disk.md)
- [A leader with a hung disk reported steps that its peers have trimmed](bugs/hung-leader-reports-trimmed-steps.md)
- [A leader served steps of another history from a peer, and downloaded too much](bugs/peer-log-reads-unverified.md)
- [A repair or a refill copied steps of another history](bugs/log-repaired-from-another-history.md)
- [A damaged spool file hid an unavailable step](bugs/damaged-spool-counts-as-available.md)
- [A very long queue slowed the coordinators](bugs/long-queue-slows-coordinators.md)
- [A restart of the whole fleet took over 30 s (open)](bugs/fleet-restart-exceeds-limit.md)
- [Planned leaves among 240 servers stalled for over 5 s](bugs/planned-leaves-stall-shared-cores.md)
- [Forty sharded joiners stalled training for 10.7 s](bugs/sharded-joiners-stall.md)
- [Tests and checkers that were weakened (open)](bugs/weakened-tests.md)
- [Observations without a known cause (open)](bugs/unexplained-observations.md)
- [The manual contradicted itself](bugs/manual-contradictions.md)
- [A pause, a late feed and non-finite steps raised no alert](bugs/conditions-without-alerts.md)
- [A Total row was trained on](bugs/feed-total-row-is-not-trained-on.md)
- [A `--steps` run that outlasted an update could not be resumed](bugs/feed-steps-across-update.md)
- [A `learning-rate` during a cancelled rollback overrode a later one](bugs/earlier-learning-rate-overrides-later.md)
- [A `rollback` of 5548648 did not end after an upgrade of the coordinators](bugs/old-rollback-command-hangs-after-upgrade.md)
- [A bad sector in a pending batch or a store copy kept a coordinator down](bugs/unreadable-file-stops-coordinator.md)
- [A bad sector in the last log segment kept a coordinator from starting](bugs/unreadable-last-segment-at-start.md)
- [A bad sector in the witness file ended the worker](bugs/unreadable-witness-file.md)
- [A batch of the old schema ran with the new one](bugs/old-schema-batch-accepted.md)
- [A buffer that was `None` was neither checked nor exported](bugs/assigned-buffer-unchecked-and-unexported.md)
- [An export reported 100% before its download had started](bugs/export-reports-completion-early.md)
- [A cache keeps its values when an update changes its option](bugs/update-keeps-stale-cache.md)
- [Under `cluster up`, a successor of a 0.1 job neither replayed nor restarted](bugs/successor-of-0.1-job-cannot-restart.md)
- [A cancelled rollback of an idle job left an empty step](bugs/cancelled-rollback-leaves-empty-step.md)
- [A cancelled rollback turned off `spike_factor`](bugs/cancelled-rollback-disables-spike-limit.md)
- [A cell and a site with equal ids were one series](bugs/feed-cell-and-site-with-equal-ids-are-two-series.md)
- [A changed option fed rotated files again](bugs/feed-changed-option-after-rotation.md)
- [A checkpoint's output head was replaced by its embedding](bugs/checkpoint-head-replaced-by-embedding.md)
- [A client made the leader give way to a follower that could not commit](bugs/handover-to-follower-that-cannot-commit.md)
- [A command of another history could undo a later one](bugs/tickets-of-two-histories.md)
- [A coordinator of the abandoned history took the term](bugs/abandoned-coordinator-takes-term.md)
- [A coordinator that was down passed the release check](bugs/absent-coordinator-passed-release-check.md)
- [A copy of a `cluster up` directory changed the original](bugs/copied-cluster-shares-store.md)
- [A corrected reading would refuse released read logs](bugs/feed-reading-changes-across-releases.md)
- [A counter in local time peaked at the clock change](bugs/feed-counter-has-no-peak-at-the-clock-change.md)
- [A counter lost the wraps that its faster polls showed](bugs/feed-wraps-within-a-slot.md)
- [A cut between two stages needed two spares](bugs/cut-stage-boundary.md)
- [A coordinator's keys could not be revoked](bugs/coordinator-keys-not-revocable.md)
- [A cut-off follower served a revoked operator](bugs/cut-off-follower-served-revoked-operator.md)
- [A cancelled rollback stalled training until its state was synced](bugs/cancelled-rollback-blocks-step-records.md)
- [A damaged initial snapshot passed every check](bugs/damaged-initial-snapshot-verifies.md)
- [A damaged manifest in a node's directory was trusted and copied](bugs/damaged-node-manifest-spreads.md)
- [A damaged manifest stopped a coordinator with a trimmed log](bugs/damaged-job-id-stops-trimmed-coordinator.md)
- [A damaged queued batch left the job without a leader at the second start](bugs/damaged-batch-blocks-second-start.md)
- [A dead worker with an old checkpoint stopped log retention](bugs/dead-learner-blocks-retention.md)
- [A deposed leader answered reads after the store was rolled back](bugs/stale-reads-after-store-rollback.md)
- [A drain after an update at step 0 stopped the job](bugs/drain-after-update-at-step-zero.md)
- [A drain released the holder through which the adjacent stage was reached](bugs/drain-ignored-adjacent-links.md)
- [A drain released the learner for which commits waited](bugs/drain-releases-copying-learner.md)
- [A drain stalled a job with long steps](bugs/drain-stalls-long-step.md)
- [A drain waited for a lagging holder of a lost stage](bugs/drain-waits-for-lagging-lost-holder.md)
- [A readiness probe halted an idle job](bugs/probe-halts-idle-job.md)
- [`safe-to-stop` ignored the links of a slow neighbor](bugs/slow-neighbor-skips-link-check.md)
- [A drain's successor lagged by most of a long step](bugs/successor-lags-by-long-step.md)
- [A duration was read as the clock time](bugs/feed-duration-is-no-clock-time.md)
- [A failed poll became a traffic peak](bugs/feed-failed-poll-is-a-gap.md)
- [A fast 32-bit counter was read as a slower one](bugs/feed-32-bit-counter-is-refused-if-the-file-shows-further-wraps.md)
- [A feed kept old code that the model imports](bugs/feed-keeps-old-helper-code.md)
- [A feed of release 0.1 was refused if its file was rotated during the upgrade](bugs/feed-v1-rotation-during-upgrade.md)
- [A feed that started without a leader exited](bugs/feed-feed-waits-for-a-leader-at-its-start.md)
- [A file name that is not UTF-8 crashed the feed](bugs/feed-file-with-a-latin-1-name-is-fed-or-named.md)
- [A file that lost its first rows and was compressed was fed twice](bugs/feed-trimmed-file-renamed.md)
- [A file that moved to a subdirectory was fed twice](bugs/feed-file-moved-to-subdirectory.md)
- [A file that was uploaded again was fed twice](bugs/feed-restored-file.md)
- [A first row without numbers was taken for units](bugs/feed-first-row-taken-for-units.md)
- [A fleet on one host stopped after a change of its address](bugs/one-host-fleet-changes-address.md)
- [A fleet on one host waited for hosts that it had left](bugs/one-host-fleet-waits-for-absent-hosts.md)
- [A fleet with too few hosts put both copies on its small host](bugs/small-host-holds-both-copies.md)
- [A flipped bit changed a stored validation result, event or curve point](bugs/validation-result-bit-flip.md)
- [A flipped bit in the SQLite file trained a batch twice](bugs/store-bit-flip.md)
- [A flipped bit that a validation found stayed in the holder](bugs/validation-leaves-corrupt-state.md)
- [A former coordinator kept its keys as a worker](bugs/former-coordinator-kept-keys.md)
- [A fully masked batch with a finite loss was skipped](bugs/masked-batch-skips-finite-update.md)
- [A gap in a time table shifted forecast times](bugs/feed-time-table-with-a-gap-gives-its-times.md)
- [A global cache passed `check`, and halted the job](bugs/global-cache-halts-checked-job.md)
- [A holder that was 15% slower was not exchanged](bugs/slow-shard-holder-not-exchanged.md)
- [A job of an earlier release kept eval mode or its predecessor's rate](bugs/old-job-keeps-modes-and-hyperparameters.md)
- [A job was healthy while two coordinators' disks hung](bugs/healthy-while-coordinator-disks-hang.md)
- [A job with batches and no members never started](bugs/start-gate-without-members.md)
- [A job with slow steps could not be rolled back](bugs/slow-step-prevents-rollback.md)
- [A job without any batch stayed healthy](bugs/healthy-without-any-batch.md)
- [A killed `tensorboard` command repeated points](bugs/killed-tensorboard-repeats-points.md)
- [`tensorboard --every` stopped after a full disk](bugs/tensorboard-stops-after-full-disk.md)
- [A revoked worker kept a warning](bugs/revoked-worker-keeps-warning.md)
- [A coordinator's memory grew with each step](bugs/coordinator-memory-grows.md)
- [A drain after an export waited for a checkpoint](bugs/drain-after-export-waits-for-checkpoint.md)
- [A wait for a witness was no stall](bugs/witness-wait-is-no-stall.md)
- [The step after a repaired one waited for the same slow holder](bugs/full-disk-beside-another-fault.md)
- [A lagging survivor on a read-only disk was never copied](bugs/restarted-lagging-survivor-with-read-only-disk.md)
- [A layer that only masked rows used lost its momentum and decay](bugs/masked-microbatch-skips-parameter-update.md)
- [A leader that no worker heard kept its lease](bugs/leader-without-witness-keeps-lease.md)
- [A leader that producers could not reach stayed](bugs/leader-unreachable-for-producers.md)
- [A learner passed an update's trial before it had a state](bugs/learner-passed-trial-without-state.md)
- [A learner waited 1 s for each step that the survivor lacked](bugs/learner-waits-for-each-missing-record.md)
- [A link to the current file was fed as a second file](bugs/feed-symbolic-link.md)
- [A load reordered a scheduler's dict](bugs/scheduler-dict-reordered.md)
- [A log copy omitted steps that the next trim deleted](bugs/log-copy-omits-steps.md)
- [A lone 32-bit counter was refused if load delayed its polls](bugs/feed-load-delayed-polls-refused.md)
- [A long outage of polls stopped the feed](bugs/feed-long-poll-outage-is-fed.md)
- [A longer file that reused an inode lost its first rows](bugs/feed-reused-inode-of-longer-file.md)
- [A loss module's assigned buffer was in no state](bugs/loss-module-buffer-reset-by-migration.md)
- [A lost `trim.json` was never repaired](bugs/missing-trim-marker.md)
- [A lost stage kept the spare that a reclaimed stage needed](bugs/lost-stage-keeps-idle-spare.md)
- [A sharded stage with one working holder of three took a server one timeout late](bugs/sharded-stage-with-one-voter-waits.md)
- [A probe's temporary file survived a restart](bugs/probe-file-survives-restart.md)
- [Two learners of one host kept replacing each other](bugs/learners-of-one-host-replace-each-other.md)
- [A drain got the spare whose disk was hung](bugs/drain-prefers-spare-with-hung-disk.md)
- [Wrong results in two stages are repaired in series](bugs/wrong-results-in-two-stages.md)
- [A replaced learner was not reported](bugs/replaced-learner-is-not-reported.md)
- [Frequent updates hide a stuck step](bugs/frequent-updates-hide-stuck-step.md)
- [Nine learners of two holders need over two minutes](bugs/many-learners-share-two-holders.md)
- [An export just after another pin stalls training on slow disks](bugs/export-waits-for-spill.md)
- [An update that enlarges the state keeps the first `state_bytes` (open)](bugs/update-enlarges-state.md)
- [A worker that restarted after its deadline stayed drained](bugs/restart-after-deadline-stayed-drained.md)
- [A spare's cooldown let a reclaim take a stage](bugs/cooldown-starves-a-drain.md)
- [A stage's only holder served a learner on its own host first](bugs/survivor-serves-its-own-host-first.md)
- [A failed copy left a checkpoint](bugs/failed-copy-leaves-checkpoint.md)
- [Repeated hangs looked like a slow batch](bugs/repeated-hangs-look-like-a-slow-batch.md)
- [A microbatch of one row halted the job](bugs/microbatch-of-one-row-halts.md)
- [A migration reset a counter in `__slots__`](bugs/slots-attribute-reset-by-migration.md)
- [A migration reset a scheduler's closure](bugs/scheduler-closure-reset-by-migration.md)
- [A nearly full disk could not be trimmed](bugs/trim-refused-on-nearly-full-disk.md)
- [A new file lost the rows that it shared with a deleted one](bugs/feed-new-file-with-equal-rows.md)
- [A new split dropped the attributes of a layer without tensors](bugs/resplit-drops-attributes.md)
- [A node loaded a foreign authority](bugs/reload-mismatched-authority.md)
- [A parameter that a group lists twice was updated once](bugs/adam-tied-parameter-listed-twice.md)
- [A power loss stopped the feed permanently](bugs/feed-power-loss.md)
- [A producer's retries deposed a healthy leader](bugs/redirected-retry-deposes-leader.md)
- [A reclaim during another stage's halt lost the stage](bugs/reclaim-during-halt-of-other-stage.md)
- [A reissue stopped a running feed that had its new key](bugs/reissue-stopped-running-feed.md)
- [A released server returned to service without a later restart](bugs/drained-worker-returns-without-restart.md)
- [A learner's backfill waited for a trimmed commit record](bugs/backfill-waits-for-trimmed-commit.md)
- [A module with a traced layer failed every validation](bugs/traced-layer-fails-validation.md)
- [A padded encoder within one stage failed every validation](bugs/whole-padded-encoder-fails-validation.md)
- [A stage without an update count kept its schedule position across a rollback](bugs/rollback-keeps-assumed-schedule-position.md)
- [An update of a 0.1 job drew an import-seeded attribute again](bugs/update-redraws-import-seeded-attribute.md)
- [An upgrade from ac6e081 quarantined a healthy holder](bugs/upgrade-quarantines-healthy-holders.md)
- [Buffers stayed stale after an update under 5548648](bugs/legacy-update-leaves-stale-buffer.md)
- [Holders disagreed about a stale buffer during an upgrade](bugs/old-worker-ignores-initial-options.md)
- [An unseeded `random.Random()` of an import differed between processes](bugs/unseeded-random-at-import.md)
- [Wav2Vec2's classifier was refused, even in one stage](bugs/lazy-capturing-hooks-refused.md)
- [A split point was refused because LayerDrop had skipped it](bugs/layerdrop-hides-split-point.md)
- [A measured split crashed on Informer](bugs/none-in-module-list-crashes-split.md)
- [`check` did not warn of a model that sorts its rows by length](bugs/constant-lengths-hide-microbatch-effect.md)
- [A late gradient hook was ignored in a rare branch](bugs/late-hook-never-runs.md)
- [A test gradient halted correct jobs and broke replays](bugs/test-gradient-halts-correct-jobs.md)
- [An update failed if the old options no longer constructed the model](bugs/update-constructs-old-options.md)
- [A repeated carry-over trained on renumbered batches twice](bugs/repeated-carry-over-trains-twice.md)
- [A repeated resubmit reported an omitted batch as accepted](bugs/repeated-resubmit-hides-omitted-batch.md)
- [A repeated validation result was stored twice](bugs/repeated-validation-stored-twice.md)
- [A restart during an update imported the model three times](bugs/restart-imports-model-three-times.md)
- [A restart ended a quarantine](bugs/restart-ends-quarantine.md)
- [A restore changed which references shared an object](bugs/restore-changes-object-identity.md)
- [A restore of every coordinator dropped the last acknowledgements](bugs/unwitnessed-acknowledgements.md)
- [A restored coordinator never caught up](bugs/restored-coordinator-never-catches-up.md)
- [A returning holder's replay and the copy to a spare run in series (open)](bugs/replay-and-copy-in-series.md)
- [SIGTERM ended a starting worker without a drain](bugs/sigterm-during-worker-startup.md)
- [Former holders waited indefinitely for step records from a hung disk](bugs/replay-waits-for-hung-disk.md)
- [A file that failed with `EUCLEAN` or `EBADMSG` was never replaced](bugs/file-system-checksum-errors.md)
- [A restart by SIGTERM cancelled the operator's drain](bugs/sigterm-restart-cancels-drain.md)
- [A spare with a read-only disk was reported as healthy](bugs/spare-with-failed-disk-is-healthy.md)
- [A cancelled rollback left a temporary file after a failed write](bugs/staged-record-after-failed-write.md)
- [A holder waits for a damaged record that no peer has](bugs/holder-waits-for-damaged-record.md)
- [A returning worker exited without the earlier `python`](bugs/worker-exits-without-earlier-python.md)
- [A returning worker refused the job without the earlier code](bugs/returning-worker-builds-earlier-revision.md)
- [A reused inode hid a new file where birth times are unknown](bugs/feed-reused-inode.md)
- [A revoked operator chose the history of a restored coordinator](bugs/revoked-operator-chose-history.md)
- [A revoked operator completed open requests](bugs/revoked-operator-open-requests.md)
- [A rollback exceeded `max_disk_mb`](bugs/rollback-exceeds-disk-limit.md)
- [A rollback stopped training for the whole transfer of the state](bugs/rollback-stall-has-no-bound.md)
- [A rollback to a state that the current revision cannot load halted the job](bugs/rollback-to-unloadable-state.md)
- [A rollback within the current revision needed earlier code](bugs/rollback-needs-released-code.md)
- [A rollback without a link to one stage stopped training for 300 s](bugs/rollback-without-route-stops-training.md)
- [A row of units above percentages was fed](bugs/feed-units-above-percentages.md)
- [A row that was cut in its last cell was trained on](bugs/feed-cut-last-cell.md)
- [A running feed ignored an update of the model's options](bugs/feed-ignored-update-of-options.md)
- [A scheduler could not see the native Adam's state](bugs/adam-hides-state-from-scheduler.md)
- [A scheduler that an update added started at position 0](bugs/added-scheduler-restarts-at-zero.md)
- [A scheduler that pruned weights crashed the executor](bugs/scheduler-write-crashes-executor.md)
- [A scheduler's history halted an upgraded job](bugs/scheduler-history-halts-upgraded-job.md)
- [A second copy made updates wait for a disk write](bugs/further-copy-stalls-updates.md)
- [A second history was overwritten after 32 terms](bugs/second-history-after-32-terms.md)
- [A second history's queued batch vanished if an earlier release had dropped its term](bugs/second-history-in-dropped-term.md)
- [A short file was fed again after a rename](bugs/feed-short-file-renamed.md)
- [A short file with a future time was never read](bugs/feed-future-modification-time.md)
- [A shortened poll interval was read as repeats](bugs/feed-shortened-poll-interval.md)
- [A single coordinator lost a damaged batch, header or segment end](bugs/single-coordinator-log-damage.md)
- [A slow producer's old batch could not be compared](bugs/feed-old-batch-of-a-slow-producer-is-compared.md)
- [A slowly written file was fed again after compression](bugs/feed-slow-writer-compressed.md)
- [A spare on the survivor's host needed two copies in series](bugs/spare-on-survivor-host.md)
- [A spare replayed for a minute while commits waited](bugs/stale-spare-replays.md)
- [A spare that was down during `history choose` stopped the job](bugs/spare-returns-after-history-choice.md)
- [A spike just after an update hid later spikes](bugs/early-spike-hides-later-spikes.md)
- [A split that trains differently was accepted](bugs/split-differs-from-unsplit-model.md)
- [A stage on one host commits while it is copied to a second](bugs/one-host-stage-commits-during-copy.md)
- [A stage that started frozen never trained](bugs/frozen-stage-never-trains.md)
- [A stage with two saturated holders did not regain its further holders](bugs/saturated-holders-starve-learners.md)
- [A stage without holders was degraded](bugs/stage-without-holders-degraded.md)
- [A stale disk passed an update's trial for its stage](bugs/stale-disk-passed-update-trial.md)
- [A stall across a coordinator restart was too short](bugs/stall-across-restart-too-short.md)
- [A state with an added parameter group could not be loaded](bugs/added-parameter-group-unloadable.md)
- [A stray quote joined rows](bugs/feed-stray-quote.md)
- [A subtotal beside an unusual date column was fed as data](bugs/feed-subtotal-fed-as-data.md)
- [A successor kept its predecessor's `lr_scale`](bugs/successor-keeps-old-group-settings.md)
- [A successor of an earlier release's export keeps the buffers of old options](bugs/successor-of-legacy-export-keeps-buffers.md)
- [A successor refused the repeat of a predecessor's batch](bugs/repeat-of-predecessor-batch-refused.md)
- [A successor trained on a skipped spike](bugs/resubmit-trains-on-skipped-spike.md)
- [A successor trained on queued batches that a rollback had skipped](bugs/resubmit-trains-on-batches-that-rollback-skipped.md)
- [A successor with another optimizer class lost the queue](bugs/optimizer-change-successor-loses-batches.md)
- [A successor with another split drew a random attribute again](bugs/successor-redraws-constant.md)
- [A successor's feed without its read log repeated rows](bugs/successor-feed-without-read-log-repeats-rows.md)
- [A temporary file on a read-only disk withheld the last copy](bugs/read-only-survivor-with-temporary-file.md)
- [A tensor as learning rate broke replay](bugs/tensor-learning-rate-breaks-replay.md)
- [A time of 0 or 9999-12-31 broke forecast times](bugs/feed-placeholder-date-is-not-the-last-time.md)
- [A trim deleted the commit records that a holder needed to restart](bugs/trim-deletes-commits-that-holders-need.md)
- [A trim made a concurrent log copy fail](bugs/trim-fails-log-copy.md)
- [A truncated log copy verified as intact](bugs/truncated-log-copy-verifies.md)
- [A valid cell of two lines was refused as a stray quote](bugs/feed-multiline-cell-refused.md)
- [A validation chose an unreachable holder again](bugs/validation-retries-unreachable-holder.md)
- [A validation differed from PyTorch on the export, or failed](bugs/validation-differs-from-export.md)
- [A validation evaluated a new revision's step with the old code](bugs/validation-uses-old-revision.md)
- [A validation evaluated old batches with the new model](bugs/validation-uses-old-batches.md)
- [A validation trusted a holder's memory](bugs/validation-uses-corrupt-memory.md)
- [A value was lost between stages in a branch that the example batch missed](bugs/stale-copy-in-later-branch.md)
- [A waiting rollback was blamed on links](bugs/rollback-blamed-on-links.md)
- [A worker whose import was killed refused the job permanently](bugs/killed-import-refuses-job.md)
- [A worker without a leader served a revoked worker](bugs/cut-off-worker-served-revoked-worker.md)
- [A wrapper such as Lookahead could not be built with `compute_version`](bugs/optimizer-wrapper-without-base-constructor.md)
- [A write through a view that crossed a boundary had no gradient](bugs/write-through-view-loses-gradient.md)
- [AdamW with prior state never started](bugs/adam-with-initial-state-never-starts.md)
- [Adding a second coordinator stopped etcd](bugs/second-coordinator-stopped-etcd.md)
- [After a step with a NaN loss, an idle job's workers served no state](bugs/nan-step-ended-worker-lease.md)
- [Ambiguous dates on a pipe blocked silently](bugs/feed-ambiguous-dates-on-a-pipe-are-reported.md)
- [An InfluxDB string field split a series](bugs/feed-influx-string-field-divides-no-series.md)
- [An abandoned coordinator served its records as committed](bugs/abandoned-log-served.md)
- [An activation above 1 GiB blocked the job](bugs/oversized-activation-blocks-job.md)
- [An added coordinator got another initial snapshot](bugs/added-coordinator-wrong-initial-snapshot.md)
- [An applied update waited five minutes for a lost stage](bugs/update-waits-for-lost-stage.md)
- [An edit in the middle of a grown file went unnoticed](bugs/feed-edit-in-large-file.md)
- [An edited first row fed a rotated file again](bugs/feed-edited-rotated-file.md)
- [An emptied coordinator copied the other history's log](bugs/refill-from-other-history.md)
- [An equal file of another port was taken for a copy](bugs/feed-equal-port-taken-for-copy.md)
- [An event timed a condition from its detection](bugs/ended-event-too-short.md)
- [An export lacked the root module's extra state](bugs/root-extra-state-unexported.md)
- [An export timed out while it waited for a copy](bugs/export-times-out-during-copy.md)
- [An export to a hung disk blamed the workers](bugs/hung-export-disk-blames-members.md)
- [An id column with an unknown name merged its series](bugs/feed-unknown-id-column-divides-the-series.md)
- [An idle counter's first burst stopped the feed](bugs/feed-first-burst-of-an-idle-counter-is-fed.md)
- [An interrupted first `cluster up` could not restart](bugs/interrupted-cluster-up.md)
- [An interrupted rollback committed without its `--retrain`](bugs/interrupted-rollback-commits.md)
- [An acknowledgement did not wait for a slow worker's witness](bugs/late-witness-not-awaited.md)
- [An old fleet starts a second history by itself](bugs/second-history-from-old-fleet.md)
- [An optimizer that selects parameters by name was refused](bugs/optimizer-name-filter-is-refused.md)
- [An optimizer's integer key halted an upgraded job](bugs/integer-key-halts-upgraded-job.md)
- [An outage raised the timeout for the next fault](bugs/outage-inflates-stuck-timeout.md)
- [An override of `train()` was not called](bugs/train-override-not-called.md)
- [An overwritten file with a numbered stem was fed twice](bugs/feed-numbered-name-overwritten.md)
- [An unreadable sector of the log was never repaired](bugs/unreadable-log-sector.md)
- [An unreadable trim.json kept a coordinator from opening its log](bugs/unreadable-trim-marker.md)
- [An update could cancel the copy that a stuck step waited for](bugs/update-cancels-awaited-copy.md)
- [An update could not tie parameters that shared memory across stages](bugs/update-cannot-tie-parameters.md)
- [An update during a rolling upgrade ended the old coordinators](bugs/update-during-rolling-upgrade.md)
- [An update ignored `swa_lr` and `lr_scale`](bugs/update-ignores-parameter-group-setting.md)
- [An update ignored a wrapped optimizer's settings](bugs/update-ignores-wrapped-optimizer-settings.md)
- [An update of a halted job was accepted without a trial of the state](bugs/update-during-halt-skips-state-trial.md)
- [An update recomputed a scheduler that uses the trained state](bugs/update-recomputes-scheduler-that-uses-weights.md)
- [An update that regrouped the parameters was refused with an unclear message](bugs/update-refuses-regrouped-parameters.md)
- [An update that replaced the old code lost a stage at a restart](bugs/restart-after-in-place-update-loses-stage.md)
- [An update that turned on `amsgrad` halted the job](bugs/new-optimizer-setting-halts-job.md)
- [`update` cannot turn off `amsgrad` (open)](bugs/update-cannot-turn-off-amsgrad.md)
- [`update` cannot freeze a whole stage (partly open)](bugs/update-cannot-freeze-whole-stage.md)
- [An update to a new model class made the feed discard rows](bugs/feed-rejects-rows-for-new-model.md)
- [An upgrade changed weights that NumPy had drawn](bugs/upgrade-changes-import-seeded-weights.md)
- [An upgrade halted an optimizer with a named tuple](bugs/upgrade-refuses-named-tuple.md)
- [An upgrade lost a stage with a convolution](bugs/upgrade-loses-convolution-stage.md)
- [Another file's error discarded valid rows](bugs/feed-valid-rows-rejected.md)
- [Autograd overwrote a deferred output gradient](bugs/deferred-gradient-overwritten.md)
- [BST in a title or a zone column was read as UTC](bugs/feed-ambiguous-zone-is-not-utc.md)
- [Batches that were never accepted filled the queue](bugs/unaccepted-batches-fill-queue.md)
- [Both copies of a stage were on one server](bugs/two-workers-on-one-server.md)
- [Business hours with a daily label were refused](bugs/feed-business-hours-refused.md)
- [Commits stopped while a needed coordinator copied the log](bugs/log-copy-stops-commits.md)
- [Commits waited for a slow spare beside a fast one](bugs/slow-spare-blocks-commits.md)
- [Concurrent files were merged under a stated `--id-column`](bugs/feed-concurrent-files-with-stated-id.md)
- [Coordinators with empty disks led with a current store](bugs/empty-coordinators-lead.md)
- [Copied rotated parts were read newest first](bugs/feed-copied-parts-out-of-order.md)
- [Daily rows with two id columns took their time from `peak_start`](bugs/feed-two-ids-took-peak-start.md)
- [Damage to a data key of one etcd member went undetected](bugs/etcd-data-key-damage.md)
- [Dates before March 1973 stopped the second restart](bugs/feed-dates-of-1970-stopped-restart.md)
- [Devices with equal interface names were one series](bugs/feed-devices-with-equal-interface-names-are-separate-series.md)
- [Each export restarted a copy](bugs/export-restarts-copy.md)
- [Each stage had another build's weights and constants](bugs/stages-draw-different-builds.md)
- [A build that drew from the constructor's generator never trained](bugs/constructor-generator-never-trains.md)
- [A clip of an activation's gradient norm applied to each microbatch](bugs/inactive-activation-clip.md)
- [A counter in another library's object was accepted if its effect came late](bugs/foreign-counter-with-late-effect.md)
- [Events omitted revocations](bugs/events-omitted-revocations.md)
- [Every update advanced a resumed schedule](bugs/update-advances-resumed-schedule.md)
- [Every update reset a rate that the optimizer decays](bugs/update-resets-rate-that-optimizer-decays.md)
- [Exports kept `is_log_scale` after an update](bugs/forecaster-keeps-old-log-scale.md)
- [Files without timestamps stopped the feed](bugs/feed-similar-parts-refused.md)
- [Further rules counted workers instead of servers](bugs/further-rules-counted-workers.md)
- [Holders deleted the step records that a copy needed](bugs/disk-limit-deletes-records-of-copy.md)
- [Holders renewed a cut-off coordinator's lease](bugs/holders-renewed-revocation-lease.md)
- [Holders with slow disks could never roll back](bugs/slow-disk-prevents-rollback.md)
- [Inputs that the feed cannot tell from ordinary ones](bugs/feed-indistinguishable-inputs.md)
- [A mirror's short stale file was fed again](bugs/feed-stale-mirror-file.md)
- [Files named by a date and a device number were averaged](bugs/feed-device-number-after-date.md)
- [A mirrored rotation stopped the feed](bugs/feed-mirrored-rotation-stopped.md)
- [A file got the header of another writer, or was fed again](bugs/feed-part-of-another-writer.md)
- [An unchanged file was refused when it was parsed again](bugs/feed-first-read-not-repeated.md)
- [SQL dates were refused or misread by their first three rows](bugs/feed-sql-dates-refused.md)
- [One revised row stopped a feed of daily files](bugs/feed-revised-row-taken-for-sql-dates.md)
- [A `Total` footer stopped the feed after one empty cell](bugs/feed-total-footer-refused.md)
- [Log retention deleted batches that `rollback --retrain` had yet to submit](bugs/retention-deletes-retrained-batches.md)
- [MB/s and Mb/s of two files were one unit](bugs/feed-bytes-and-bits-of-two-files-are-not-mixed.md)
- [Midnight rows took the time of another column](bugs/feed-midnight-took-other-clock.md)
- [Midnight timestamps of a `date` column took a local hour](bugs/feed-midnight-beside-local-hour.md)
- [Midnight timestamps took the clock time of an attribute](bugs/feed-midnight-took-attribute.md)
- [Monthly forecasts had wrong times](bugs/feed-monthly-series-continues-with-the-next-month.md)
- [Mostly missed polls doubled the interval](bugs/feed-mostly-missed-polls.md)
- [New CSV rules dropped a category and refused SQL dates](bugs/feed-regressions-of-csv-rules.md)
- [No coordinator led after SQLite's `-wal` file was deleted](bugs/sqlite-wal-deleted-later.md)
- [No coordinator led after all workers and the leader crashed](bugs/no-leader-after-power-outage.md)
- [No coordinator led while the newest steps were only spooled](bugs/election-ignores-spool.md)
- [Obsolete batch writes queued on a slow follower's disk](bugs/slow-disk-write-backlog.md)
- [Obsolete batches queued on the link to a slow follower](bugs/slow-link-push-backlog.md)
- [One NaN from a worker broke status, export and log copy](bugs/non-finite-worker-counter.md)
- [One flipped bit in a base snapshot deleted two logs](bugs/flipped-base-step-deletes-logs.md)
- [One flipped bit in a single coordinator's log lost a stage](bugs/damaged-record-blocks-restart.md)
- [One long text from a worker stopped every coordinator permanently](bugs/long-worker-message-stops-coordinators.md)
- [One partitioned holder stopped training during a rollback](bugs/partitioned-holder-blocks-rollback.md)
- [One stage reserved every spare that had held it](bugs/spares-reserved-for-one-stage.md)
- [Ordinary exports were refused: midnight dates with hours, compact clock times, months, `(#)` beside `(%)`, row counts and `/0`](bugs/feed-time-notation-is-read.md)
- [Over 1,024 compressed files were fed twice](bugs/feed-many-compressed-files.md)
- [Overlapping exports were refused as a fixed data set](bugs/feed-overlapping-exports-refused.md)
- [Overlapping exports with different rounding were refused](bugs/feed-rounded-exports-refused.md)
- [Parts that count upward were fed in reverse](bugs/feed-upward-parts-reversed.md)
- [Reissued and removed keys stayed valid](bugs/obsolete-keys-stayed-valid.md)
- [Repeated or late polls gave a wrong interval](bugs/feed-irregular-polls-keep-the-interval.md)
- [Replay kept the global variables of an earlier revision](bugs/replay-keeps-globals-of-earlier-revision.md)
- [Replay shared global variables between stages](bugs/replay-shares-globals-between-stages.md)
- [Resubmit refused a successor in which every weight was resized](bugs/resubmit-refuses-fully-resized-weights.md)
- [Rows whose text starts with `# ` were dropped](bugs/feed-text-row-taken-for-comment.md)
- [Rows with the category `Average` were skipped](bugs/feed-category-taken-for-summary.md)
- [Shards discarded an attribute that the update assigned](bugs/shards-discard-updated-attribute.md)
- [Shards dropped a counter's increments](bugs/shards-drop-buffer-updates.md)
- [`squeeze()` changed the result in microbatches of one row](bugs/one-row-changes-result.md)
- [The loss set the rate of the last stage only](bugs/loss-sets-rate-of-last-stage.md)
- [A loop with `enumerate` set the rate of the last stage only](bugs/enumerated-groups-escape-rate-guard.md)
- [Freezing part of a stage deleted its Adam moments](bugs/freezing-deletes-adam-moments.md)
- [A frozen stage's optimizer counted no steps (partly open)](bugs/frozen-optimizer-never-steps.md)
- [A successor took its rates from a frozen stage's empty optimizer](bugs/successor-continues-empty-optimizer.md)
- [An update unfreezes a stage with the built rates of its groups](bugs/unfrozen-groups-miss-decay.md)
- [A scheduler halted the job in a frozen stage (partly open)](bugs/scheduler-fails-in-frozen-stage.md)
- [A frozen stage's empty optimizer blocked a successor (partly open)](bugs/empty-optimizer-blocks-successor.md)
- [Unfreezing was refused if the optimizer's class depends on the parameters (partly open)](bugs/empty-optimizer-has-other-class.md)
- [A new split dropped a frozen stage's moments in a wrapped optimizer](bugs/new-split-drops-wrapped-moments.md)
- [A stage whose empty optimizer had another class was unfrozen with the built rate](bugs/other-class-misses-decay.md)
- [An unfrozen stage has wrong rates under a plateau's `min_lr`](bugs/unfrozen-groups-miss-minimum-rate.md)
- [A scheduler that fails in a frozen stage never unfreezes it](bugs/failed-scheduler-never-unfreezes.md)
- [A new `defaultdict` in a later step halted the job (partly open)](bugs/new-defaultdict-halts-job.md)
- [`group.update` in the loss set the rate of the last stage only](bugs/group-update-escapes-rate-guard.md)
- [`forecast` failed for one series if the model used `squeeze()`](bugs/forecast-of-one-row-fails.md)
- [Gradient accumulation through `zero_grad` dropped batches](bugs/optimizer-zero-grad-ignored.md)
- [A random draw in the optimizer hid its global clip](bugs/random-update-hides-global-clip.md)
- [Some logs of 381b7df with Adam do not replay](bugs/adam-layout-change-breaks-replay.md)
- [A hook that only records large gradients is refused with shards](bugs/gradient-spike-log-refused.md)
- [A loss that set only the head's rate halted the job](bugs/head-rate-from-loss-halts.md)
- [The native Adam hid its state from hooks and the loss](bugs/adam-hides-state-from-passes.md)
- [A counter in an `argparse.Namespace` was not restored](bugs/namespace-counter-not-restored.md)
- [The loss read a number that only stage 0 had assigned](bugs/input-number-read-stale.md)
- [`forecast` skipped the next slot of a column with a longer interval](bugs/forecast-skips-next-slot.md)
- [No export of a model with a carried recurrent state could forecast](bugs/forecast-fails-with-carried-state.md)
- [A history list in a dict halted the job](bugs/list-in-dict-halts-job.md)
- [A learning-rate scale broke weight constraints](bugs/rate-scale-breaks-constraint.md)
- [The order of a set swapped tensors between stages](bugs/set-order-swaps-tensors.md)
- [`python -E` gave a command a random hash seed](bugs/ignored-environment-has-random-hash-seed.md)
- [An export did not record its hash seed](bugs/export-lacks-hash-seed.md)
- [A similarity matrix was joined from microbatches](bugs/similarity-matrix-keeps-microbatches.md)
- [A layer read a counter that only the loss advanced](bugs/shared-counter-read-stale.md)
- [An unfrozen stage had another position in the schedule](bugs/unfrozen-stage-restarts-schedule.md)
- [`forecast` started at the slot of the last empty row](bugs/forecast-repeats-last-slot.md)
- [One retried poll made `forecast` start a slot early](bugs/retried-poll-repeats-last-slot.md)
- [`forecast` dropped a step count beside a carried state](bugs/forecast-drops-count-beside-rows.md)
- [A small term of the loss covered only the last stage](bugs/small-loss-term-covers-last-stage.md)
- [`check` refuses a deliberate penalty on the whole last stage](bugs/last-stage-penalty-is-refused.md)
- [No validation worked for a module from `from_pretrained`](bugs/from-pretrained-validation-fails.md)
- [A new head of `from_pretrained` without kernels was refused](bugs/from-pretrained-new-head-refused.md)
- [Periodic global pruning uses each stage's own threshold](bugs/late-global-pruning-accepted.md)
- [A later stage read an array without a layer's writes](bugs/array-write-misses-later-stage.md)
- [A later stage reads a tensor from `torch.from_numpy` without a layer's writes](bugs/tensor-write-misses-later-stage.md)
- [An exception that `forward` caught halted the job](bugs/caught-exception-halts-job.md)
- [A later stage skips the handler of an exception that it cannot rebuild](bugs/local-exception-skips-handler.md)
- [A later stage missed a write to an array that it had reset](bugs/reset-array-misses-write.md)
- [A duration in an array argument is refused (open)](bugs/duration-in-array-argument-refused.md)
- [A NumPy scalar of a caught exception halted the job](bugs/exception-scalar-halts-job.md)
- [A frozen stage never ran the optimizer's hooks](bugs/frozen-stage-misses-step-hook.md)
- [The loss read an untrained copy of another stage's layer](bugs/loss-reads-untrained-copy.md)
- [Clipping by a global norm was accepted while it was inactive](bugs/inactive-global-clip-accepted.md)
- [A warm-up hid wrong optimizer settings](bugs/warm-up-hides-optimizer-settings.md)
- [Short gaps in all heartbeats caused failovers on saturated links](bugs/short-heartbeat-gaps-cause-failovers.md)
- [Snapshots were deleted for one that could not be taken](bugs/snapshots-deleted-without-replacement.md)
- [Spares that reached no holder delayed a healthy one](bugs/unreachable-spares-delay-recovery.md)
- [A spare with an old disk replayed for minutes instead of copying](bugs/replay-estimate-omits-syncs.md)
- [Two lagging survivors of a sharded stage waited for each other](bugs/lagging-survivors-wait-for-each-other.md)
- [A holder in a crash loop cancelled each copy to a spare](bugs/crash-loop-cancels-replacement.md)
- [A lost stage kept a spare whose old disk could not restore it](bugs/lost-stage-keeps-stale-spare.md)
- [A node whose volume had disappeared passed its readiness probe](bugs/lost-volume-passes-probe.md)
- [Spares with full disks delayed a healthy one](bugs/full-spares-delay-recovery.md)
- [Steps committed on one server after a holder moved](bugs/moved-holder-disables-two-servers.md)
- [The API port had no handshake limits](bugs/api-port-handshake-limits.md)
- [The acceptance test omitted large models, and only warned if its reference failed](bugs/acceptance-test-omitted.md)
- [The acceptance test refused a forecaster's snapshot with another scale](bugs/acceptance-refuses-other-log-scale.md)
- [The automatic revision restarted a schedule with its own `step`](bugs/upgrade-restarts-wrapped-schedule.md)
- [The automatic revision restarted a schedule](bugs/upgrade-restarts-warm-restart-schedule.md)
- [The category `Total` was skipped as a summary](bugs/feed-total-category-dropped.md)
- [The category `Total` was skipped beside an empty comment](bugs/feed-total-beside-optional-text.md)
- [The certificates of Prometheus and the feed could run programs](bugs/clients-had-all-rights.md)
- [The client raised other libraries' exceptions](bugs/client-raises-other-exceptions.md)
- [The copy in logrotate's olddir was fed as a new file](bugs/feed-olddir-copy.md)
- [The corruption alert missed a new leader's count](bugs/corruption-alert-misses-new-leader.md)
- [The country code `PT` was taken for a time zone](bugs/feed-country-code-read-as-zone.md)
- [The cut row of a compressed part was trained on](bugs/feed-cut-row-of-compressed-file.md)
- [The cut row of an interrupted pipe was trained on](bugs/feed-interrupted-pipe.md)
- [The dashboard's header counted silent coordinators](bugs/dashboard-header-stale.md)
- [The default `build_batch` changed values](bugs/default-build-batch-changes-values.md)
- [The drain forecast kept an old link rate](bugs/drain-forecast-keeps-old-rate.md)
- [The drain forecast used the rate of step records](bugs/drain-forecast-uses-record-rate.md)
- [The end of 08:00-08:15 was read as an offset](bugs/feed-end-of-a-time-range-is-no-offset.md)
- [The feed could not continue after an update that adds a column](bugs/feed-added-column.md)
- [The feed was refused after an update of the batches](bugs/feed-refused-after-update.md)
- [The first step after an update depended on the trial's image](bugs/update-depends-on-trial-image.md)
- [The frame's column order followed each file](bugs/feed-column-order-followed-file.md)
- [The header was lost with olddir](bugs/feed-olddir-header.md)
- [The id and wrap checks stopped correct files](bugs/feed-false-stops-of-id-and-wrap-checks.md)
- [The last row of a UTF-16 file was never fed](bugs/feed-utf16-last-row.md)
- [The leader kept the body of every retry](bugs/retries-exhaust-leader-memory.md)
- [The manual's order of copy, export and trim deleted steps that no copy had](bugs/manual-trims-uncopied-steps.md)
- [The native Adam ignored a replaced `step`](bugs/adam-ignores-replaced-step.md)
- [The old host of a moved node received its messages](bugs/old-host-receives-messages.md)
- [The printed --id-column was refused](bugs/feed-printed-id-option-continues-the-feed.md)
- [The region `West` was read as a time zone](bugs/feed-region-west-read-as-zone.md)
- [The rotated parts of an idle port were not fed](bugs/feed-idle-parts-lost.md)
- [The scheduler ran before the native Adam's update](bugs/scheduler-runs-before-adam-update.md)
- [The smoothed loss rose before the loss](bugs/smoothed-loss-rises-early.md)
- [The SQLite store stopped answering after a restore, a deleted `-wal` file or a frozen writer](bugs/sqlite-files-mismatch.md)
- [The acceptance test crashed on a boolean buffer](bugs/acceptance-test-fails-on-boolean-buffer.md)
- [The acceptance test refused a sparse embedding with Adam](bugs/acceptance-test-refuses-sparse-adam.md)
- [The acceptance test refused an optimizer with NumPy noise](bugs/acceptance-test-refuses-numpy-noise.md)
- [The trial's step refused a job with an unused parameter](bugs/update-trial-refuses-unused-parameter.md)
- [Three resets stopped the feed](bugs/feed-repeated-counter-reset-is-fed.md)
- [TorchScript's bits depended on the age of the process](bugs/torchscript-bits-depend-on-process-age.md)
- [Two cut-off coordinators passed the term to each other](bugs/election-skips-connected-coordinator.md)
- [Two etcd members that are created beside an old one exit](bugs/etcd-members-created-beside-old-one.md)
- [Two outages hid a dead feed](bugs/two-outages-hide-dead-feed.md)
- [Two parameters' gradients shared memory](bugs/parameter-gradients-share-memory.md)
- [Two rotations with `extension` hung the feed](bugs/feed-extension-hang.md)
- [Two simulator profiles ran without updates](bugs/simulator-profiles-without-updates.md)
- [Two slow stages kept taking a server from each other](bugs/slow-stages-exchange-a-server.md)
- [Uninitialized bytes crossed a stage boundary](bugs/uninitialized-tensor-crosses-boundary.md)
- [Weights without a gradient drifted under `gradient_bits`](bugs/zero-gradient-weights-drift.md)
- [With shards, one defective server committed a wrong step](bugs/one-server-confirms-its-own-shard.md)
- [`--follow` fed an archived copy at once](bugs/feed-archived-copy.md)
- [`--new-file '*'` fed the rest of a cut row](bugs/feed-wildcard-cut-row.md)
- [`--reissue` left a key valid whose certificate was gone](bugs/reissue-kept-unrecorded-key.md)
- [`--replace-etcd` could not replace a learner](bugs/replace-etcd-ignores-learner.md)
- [`--steps` accepted changed data once in an upgraded job](bugs/feed-steps-accepted-changed-data.md)
- [`--steps` guessed the earlier batch sizes without its state directory](bugs/feed-steps-sizes-lost.md)
- [`--steps` printed an unproven `--earlier-batches`](bugs/feed-steps-printed-unproven-size.md)
- [`--steps` refused another size after an update of an upgraded job](bugs/feed-steps-refused-in-upgraded-job.md)
- [`--steps` repeated or skipped rows after an upgrade](bugs/feed-steps-shift-after-upgrade.md)
- [`--steps` skipped or repeated rows after a change of the batch size](bugs/feed-steps-batch-size.md)
- [`--steps` was refused in a successor with other batches](bugs/feed-steps-in-successor.md)
- [`False` was read as true](bugs/false-cells-read-as-true.md)
- [`change-coordinators` ignored etcd's peer links](bugs/removal-ignored-etcd-links.md)
- [`check` missed a layer that mixes rows](bugs/check-misses-row-mixing.md)
- [`check` refused a finite SGD model](bugs/check-refuses-finite-sgd-model.md)
- [`cluster up` waited for a revoked worker](bugs/cluster-up-after-revoke.md)
- [`create_optimizer` did not get the user's module](bugs/optimizer-gets-other-module.md)
- [`export --every` exited when another export held the directory](bugs/periodic-export-exits-on-lock.md)
- [`export --keep` reported a damaged file as exported](bugs/export-keep-reports-unchecked-file.md)
- [`export --keep` returned and kept an abandoned history's files](bugs/export-keep-returns-abandoned-history.md)
- [`export --pretrained` dropped a trained head](bugs/pretrained-export-drops-trained-head.md)
- [`feed --steps` ran in a successor before `log resubmit`](bugs/steps-feed-accepted-before-resubmit.md)
- [`feed --wait` failed for a trimmed step](bugs/feed-wait-fails-for-trimmed-step.md)
- [`feed` and `validate` accepted outdated model code](bugs/feed-outdated-model-code.md)
- [`forecast --job` failed if `get_forecast` used a stored layer](bugs/forecast-fails-on-layer-in-get-forecast.md)
- [`forecast --job` used untrained parameters](bugs/forecast-uses-untrained-parameter-references.md)
- [`history carry-over` omitted batches after the job's trim](bugs/carry-over-after-own-trim.md)
- [False failovers kept saturated links overloaded](bugs/saturated-links-cause-failovers.md)
- [A survivor's streams starved its copy](bugs/survivor-streams-starve-its-copy.md)
- [`history carry-over` dropped batches whose bytes another producer had submitted](bugs/carry-over-drops-equal-batches.md)
- [`history carry-over` repeated batches that one of two abandoned histories had retrained](bugs/carry-over-repeats-retrained-batches.md)
- [Two overlapping runs of `history carry-over` trained on batches twice](bugs/overlapping-carry-overs-train-twice.md)
- [`history carry-over` named the wrong rolled-back steps](bugs/carry-over-names-wrong-rolled-back-steps.md)
- [A replay by revision could not pass a rollback to an earlier revision](bugs/replay-by-revision-stops-at-rollback.md)
- [`history carry-over` took a renumbered batch for any producer's equal batch](bugs/carry-over-omits-equal-renumbered-batch.md)
- [`history carry-over` repeated a retrained batch that 5548648 had carried over](bugs/carry-over-repeats-carried-retraining.md)
- [Three answers that need data which no longer exists (open)](bugs/answers-that-need-deleted-records.md)
- [`history carry-over` mixed the directories of two histories](bugs/carry-over-mixes-two-histories.md)
- [`history carry-over` omitted the batches behind a damaged copy of the store](bugs/carry-over-damaged-store-copy.md)
- [`history carry-over` passed on nothing from a trimmed log](bugs/carry-over-refuses-trimmed-history.md)
- [`history carry-over` renumbered all batches after a skipped step](bugs/carry-over-after-skipped-step.md)
- [`history carry-over` undid a rollback](bugs/carry-over-trains-on-rolled-back-batches.md)
- [`history choose` succeeded, but no leader followed](bugs/no-leader-after-history-choice.md)
- [`history show` and `start` missed coordinators that `client.toml` lacked](bugs/history-missed-new-coordinators.md)
- [`init --update` ignored an edit in place](bugs/edited-fleet-file-ignored.md)
- [`init` accepted unusable worker settings](bugs/unusable-worker-settings.md)
- [`init` promised to revoke a key that it did not know](bugs/reissue-of-unrecorded-key.md)
- [`l1_loss` lost its weight outside the layers](bugs/l1-loss-loses-weight.md)
- [`log copy` saved nothing from an isolated leader](bugs/log-copy-needed-confirmed-status.md)
- [`log resubmit` failed after a rollback of an idle job](bugs/resubmit-fails-after-idle-rollback.md)
- [`log resubmit` lost a producer of a trimmed log of version 0.1](bugs/resubmit-loses-producer-of-trimmed-old-log.md)
- [`log resubmit` stopped at numbers that the old job had inherited](bugs/resubmit-stops-at-inherited-gap.md)
- [`log resubmit` submitted an abandoned history's bytes](bugs/resubmit-reads-abandoned-directory.md)
- [`log resubmit` trusted a damaged copy of the store](bugs/resubmit-ignores-damaged-store-copy.md)
- [`log verify` skipped an added coordinator](bugs/log-verify-skips-added-coordinator.md)
- [`olddir` split a series without ids in two](bugs/forecaster-olddir-split-series.md)
- [`recover` failed for a model that counts its layers](bugs/recover-fails-with-layer-counter.md)
- [`recover` gave up a snapshot after one connection reset](bugs/recover-discards-interrupted-snapshot.md)
- [`recover` served a rebuilt stage's state to a worker of any stage](bugs/recover-serves-any-stage.md)
- [`renew` was stuck after the expiry](bugs/renew-stuck-after-expiry.md)
- [`revoke` returned while a cut-off coordinator still served the name](bugs/revoke-returned-before-leases-ended.md)
- [`rollback --retrain` failed on an old batch schema after the commit](bugs/retrain-fails-after-rollback.md)
- [`rollback --retrain` never returned in a paused job](bugs/retrain-hangs-in-paused-job.md)
- [`rollback --retrain` reported batches that a later rollback had skipped](bugs/skipped-retraining-reported-as-submitted.md)
- [`rollback` served any stage's state to a worker](bugs/rollback-serves-any-stage.md)
- [`safe-to-stop` approved the holder through which the adjacent stage was reached](bugs/safe-to-stop-ignored-adjacent-links.md)
- [`safe-to-stop` counted a holder that was cut off](bugs/safe-to-stop-counted-cut-off-holder.md)
- [`safe-to-stop` counted a holder whose executor was frozen](bugs/safe-to-stop-counted-frozen-executor.md)
- [`safe-to-stop` counted a node whose disk hung](bugs/safe-to-stop-counted-hung-disk.md)
- [`safe-to-stop` missed a cut between two etcd members](bugs/safe-to-stop-missed-cut-etcd-link.md)
- [`submit_batch` dropped a masked array's mask](bugs/batch-mask-dropped.md)
- [`validate --every` kept its batches after an update](bugs/periodic-validation-keeps-old-batches.md)
- [`validate` refused the files that the feed accepts after an update](bugs/feed-validate-refused-added-column.md)
- [copytruncate of two rows exited the feed](bugs/feed-copytruncate-two-rows.md)
- [copytruncate stopped the feed permanently](bugs/feed-copytruncate-lost-rows.md)
- [An upgrade skipped the job's `python` environment](bugs/upgrade-skips-python-environment.md)
- [`init --update` forgot a moved directory's key](bugs/moved-key-not-withdrawn.md)
- [`log verify` failed during a trim](bugs/log-verify-races-trim.md)
- [`forecast --job` refused a buffer that starts as `None`](bugs/forecast-refuses-assigned-buffer.md)
- [`forecast --job` computed a trained buffer again](bugs/forecast-recomputes-trained-buffer.md)
- [`YYYYWW` times continued to week 60](bugs/forecast-week-numbers.md)
- [An elapsed time changed its unit at 10^11](bugs/elapsed-time-changes-unit.md)
- [Dates with six digits were read as an index](bugs/six-digit-dates-read-as-index.md)
- [Some six-digit dates were read in another notation](bugs/six-digit-dates-read-as-other-notation.md)
- [A UTC offset in minutes was read as hours and minutes](bugs/offset-in-minutes.md)
- [An error advised `--id-column` for a column of clock times](bugs/id-advice-for-clock-column.md)
- [A part in a shared `olddir` fits two writers (not changed)](bugs/shared-olddir-part-is-ambiguous.md)
- [A site's zone or a busy hour changed the time of a row](bugs/descriptive-column-changes-time.md)
- [An upgraded feed averaged new rows with rows that had shifted times](bugs/upgraded-feed-mixes-shifted-times.md)
- [One file with `DDMMYY` dates stopped a directory's feed permanently](bugs/refused-dates-stop-feed.md)
- [Quarterly spreadsheet days were read as an index](bugs/quarterly-spreadsheet-days.md)
- [A file that was read as a time table was not named](bugs/time-table-is-not-named.md)
- [`validate` failed on the rows after the last full batch](bugs/validate-fails-on-partial-batch.md)
- [Spreadsheet days beside dates counted as seconds](bugs/spreadsheet-days-beside-dates.md)
- [An id column whose first cells are empty was ignored](bugs/empty-first-ids-merge-series.md)
- [`predict_values` was wrong for unsigned integers](bugs/forecast-of-unsigned-history.md)
- [`validate_model` raised `TypeError` for a batch that is a list](bugs/validation-batch-raises-type-error.md)
- [A late schedule selects groups by position](bugs/late-schedule-by-position.md)
- [An example batch without masked values hides two warnings](bugs/unmasked-example-hides-microbatch-effect.md)
- [A loop over the groups of the head's optimizer halts the job](bugs/head-optimizer-loop-halts.md)
- [A failed poll of 2^32 - 1 becomes a spike](bugs/failed-poll-of-32-bits.md)
- [A column of zones whose first cells are empty is ignored](bugs/empty-first-zones-are-ignored.md)
- [The checksums of an attribute become values](bugs/attribute-checksums-become-values.md)
- [A row of distinct units replaces the header (partly open)](bugs/units-row-replaces-header.md)
- [An upgraded feed stops at a growing file with a header above each row](bugs/upgrade-with-header-above-each-row.md)
- [A header without three complete rows is not found (partly open)](bugs/header-without-complete-rows.md)
- [A repeated header hid the rows above it](bugs/repeated-header-hides-rows.md)
- [Seconds with an interval of 61 s were read as months](bugs/seconds-read-as-months.md)
- [A word in a file's first rows made `cpu` an id](bugs/word-makes-value-column-an-id.md)
- [Device numbers that look like dates were averaged](bugs/device-number-read-as-timestamp.md)
- [`local_date,time_utc,sunrise` took its clock time from `sunrise`](bugs/sunrise-precedes-clock-column.md)
- [A feed of an unreleased build stops at an upgrade](bugs/version-5-log-has-other-time-rules.md)
- [A successor from weights without metadata accepts the old feed](bugs/resized-successor-accepts-old-feed.md)
- [Monthly forecasts kept the last day of February](bugs/forecast-day-of-month.md)
- [`forecast` wrote past times after rows without a value](bugs/forecast-ignores-trailing-gap.md)
- [`submit_batch` raised `ValueError` for an array](bugs/array-payload-raises-value-error.md)
- [A learner's write error outlasted its cause](bugs/stale-copy-write-error.md)
- [`drain --cancel` ended a quarantine](bugs/cancelled-drain-ended-quarantine.md)
- [Commits stop if etcd's leader loses only its large packets](bugs/etcd-leader-loses-large-packets.md)
- [`log trim` on a failing disk gave a traceback](bugs/trim-on-failing-disk.md)
- [One faulty follower stopped all automatic snapshots](bugs/follower-stopped-snapshots.md)
- [`history choose` timed out if a restored log was newer than the store](bugs/log-newer-than-store.md)
- [`log verify` passed a leader whose log lacked steps](bugs/log-verify-read-a-peer.md)
- [With a hung leader disk, a failed peer read was never answered](bugs/failed-peer-read-not-repeated.md)
- [A comment in `etcd.yaml` broke `init --reissue`](bugs/edited-etcd-config.md)
- [`status` advised replacing the disk of a second history](bugs/advice-for-other-history.md)
- [`status` advised starting a revoked coordinator](bugs/advice-for-revoked-coordinator.md)
- [A moved coordinator's old keys stayed valid](bugs/moved-coordinator-keys.md)
- [`history carry-over` stopped halfway against a leader of 5548648](bugs/carry-over-stops-at-earlier-leader.md)
- [An unreadable block at the end of a segment was never repaired](bugs/bad-block-at-segment-end.md)
- [`log resubmit` could not pass a batch that the successor's schema rejects](bugs/resubmit-stops-at-other-schema.md)
- [`log copy` failed on a mount point](bugs/log-copy-into-mount-point.md)
- [A successor of an earlier release's export can reset a reduced rate](bugs/legacy-successor-resets-plateau-rate.md)
- [`log copy` omitted the base snapshot of an early trim](bugs/log-copy-omits-early-base.md)
- [An unfrozen stage ignored the reductions of `ReduceLROnPlateau`](bugs/unfrozen-stage-ignores-plateau.md)
- [A leading coordinator that loses its large packets keeps its term](bugs/leader-loses-large-packets.md)
- [The feed is refused after a restore that loses its batches](bugs/feed-refused-after-restore.md)
- [An older read log misplaces rows, or is refused](bugs/older-read-log-misplaces-rows.md)
- [The mirror silently kept an unreadable block](bugs/mirror-keeps-unreadable-block.md)
- [`log verify` passed a base snapshot with a damaged header](bugs/log-verify-skips-unreadable-base.md)
- [`renew` disconnected holders that had left the fleet file](bugs/renew-disconnects-unlisted-servers.md)
- [`renew` missed a leader that had left the fleet file](bugs/renew-misses-unlisted-leader.md)
- [An unconfirmed `log copy` wrote to the parent of a mount point](bugs/unconfirmed-copy-in-parent-directory.md)
- [A returning etcd member stops a majority from old images](bugs/etcd-member-returns-after-restore.md)
- [A bad sector in a snapshot's header killed a coordinator](bugs/bad-sector-in-snapshot-header.md)
- [A repeated batch was refused after an update of the batch schema](bugs/repeat-refused-after-schema-update.md)
- [A trimmed step was reported as invalid input](bugs/trimmed-step-reported-as-invalid.md)
- [An undone move reset the operator's etcd settings](bugs/undone-move-resets-etcd-settings.md)
- [A failed `log trim` denied a snapshot that it had stored](bugs/failed-trim-denies-its-effect.md)
- [A failed `log trim` excludes rollbacks (open)](bugs/failed-trim-excludes-rollbacks.md)
- [A repeated `update` did not wait for the new revision's checkpoints](bugs/repeated-update-does-not-wait.md)
- [`history show` missed a coordinator that the leader does not name](bugs/history-show-follows-leaders-set.md)
- [A spare's hung disk leaves a halted job without a leader](bugs/hung-spare-blocks-halted-job.md)
- [`rollback --retrain` filled the queue with large batches](bugs/retraining-fills-pending-bytes.md)
- [A silent name server delays every new connection](bugs/silent-name-server-stalls-recovery.md)
- [A coordinator's batch write error outlasted the full disk](bugs/batch-error-outlasts-full-disk.md)
- [A checkpoint's write error outlasted the copy that replaced it](bugs/checkpoint-error-outlasts-copy.md)
- [A restart did not end a drain after the leader's clock was set back (open)](bugs/clock-step-keeps-worker-released.md)
- [A worker that was released during its imports rejoined](bugs/drain-during-imports.md)
- [Rows of the category `Average` were dropped if their time was missing](bugs/feed-category-dropped-as-summary.md)
- [A `.zip` file that was still arriving stopped `feed --follow`](bugs/feed-incomplete-zip-stops-feed.md)
- [A column of numbers named `num_comments` was text](bugs/feed-numeric-comments-column-is-text.md)
- [Each read of a wide table cost the square of its 32-bit counters](bugs/feed-quadratic-in-counters.md)
- [A cell of over 131,072 characters stops the feed](bugs/feed-refuses-long-cell.md)
- [A member that is being appended to a compressed file stopped the feed](bugs/feed-stops-at-appended-member.md)
- [Another user's `gzip` stopped `feed --follow`](bugs/feed-unreadable-copy-stops-feed.md)
- [The job is called healthy just after `history choose` has abandoned every copy (open)](bugs/healthy-after-history-choice.md)
- [Coordinators ask for running workers of another history, and `history choose` can elect no leader](bugs/start-gate-hides-other-history.md)
- [`feed --steps` cannot always resume with a producer's certificate](bugs/steps-feed-needs-operator-certificate.md)
- [A stream ignores its time table](bugs/stream-ignores-time-table.md)
- [A transient error in the build of a stage made a worker refuse the job until its restart](bugs/transient-build-error-refuses-job.md)
- [A copy hid the write error of a disk that had no room for a step record](bugs/copy-hides-record-error.md)
- [A grand total without a time was fed if earlier totals had one](bugs/feed-grand-total-is-fed.md)
- [`copytruncate` of an unread file with one row stops `feed --follow`](bugs/feed-single-row-copytruncate.md)
- [Another user's `gzip` of a file that was just renamed stops `feed --follow`](bugs/feed-unreadable-copy-of-renamed-file.md)
- [`--continue-file` repeats the rows of an incomplete compressed file](bugs/feed-continued-archive-repeats-rows.md)
- [An incomplete member stops the feed after an upgrade (partly open)](bugs/feed-upgrade-stops-at-incomplete-member.md)
- [A member of one byte, or an incomplete one with changed options, stops the feed](bugs/feed-stops-at-incomplete-member.md)
- [A grand total is fed if one of the first three rows has a label](bugs/feed-grand-total-after-early-label.md)
- [The forecaster skips labelled rows that have a time in `--time-column`](bugs/forecaster-skips-rows-with-stated-time.md)
- [No option feeds an ambiguous label in a column without a name](bugs/feed-ambiguous-label-in-unnamed-column.md)
- [The forecaster used a total that had a number in `--time-column`](bugs/forecaster-uses-total-with-stated-time.md)
- [No copy started until a lagging survivor had reached the head](bugs/copy-waits-for-lagging-survivor.md)
- [Backups, splits and rollbacks together](bugs/backups-splits-and-rollbacks-together.md)
- [Predictions, validations and exports beside other features](bugs/predictions-beside-other-features.md)
- [A lost state file changes the model's columns](bugs/lost-state-file-changes-columns.md)
- [The forecaster trained again on a moved file](bugs/archived-file-becomes-new-series.md)
- [An attribute that was built with a buffer halted the job once the buffer was reassigned](bugs/attribute-of-a-reassigned-buffer-halts.md)
- [A periodic backup deleted files under a running `restore --log-only`](bugs/backup-deletes-files-of-extraction.md)
- [`history carry-over` repeated data that was fed again](bugs/carry-over-repeats-data-fed-again.md)
- [A corrected value was averaged with the deleted one](bugs/corrected-value-was-averaged.md)
- [After a counter's poll period was raised, no new row was used](bugs/counter-ignored-a-longer-poll-period.md)
- [A cut link between two shards' sources tripled the commit interval every five steps](bugs/cut-link-raises-stuck-timeout.md)
- [With `update_delay`, the forecaster refused weights of another zone or scale](bugs/delayed-job-refused-weights-of-another-zone.md)
- [With `update_delay`, a spike in step 12 was trained on](bugs/delayed-spike-in-step-12.md)
- [A drain waited for a slow spare beside fast ones, and lost its stage](bugs/drain-waits-for-slow-spare.md)
- [An emptied S3 prefix counted as an outage](bugs/empty-s3-prefix-is-outage.md)
- [An empty CSV spool became a source of JSON lines](bugs/empty-spool-changes-format.md)
- [An export after `--initialize-missing` forecast with random layers](bugs/export-has-untrained-tensors.md)
- [A trim that failed on a disk error blocked rollbacks to earlier steps](bugs/failed-trim-blocks-rollbacks.md)
- [`--steps` never trained on the rows after the last full batch](bugs/fixed-steps-omit-last-rows.md)
- [A fleet on several hosts committed on one](bugs/fleet-commits-on-one-of-its-hosts.md)
- [`/v1/forecasts` refused 256 series with ordinary names](bugs/forecast-query-of-256-series-refused.md)
- [`forecast --listen` with TLS served anyone](bugs/forecast-server-open-by-default.md)
- [An edit of the built-in model halted released jobs, and one of its subclass halted none](bugs/forecaster-files-were-frozen.md)
- [One cell's wrong clock moved all forecasts](bugs/future-row-moved-other-forecasts.md)
- [After a lost state file, one future row made the forecaster's feed ignore all new rows](bugs/future-row-stopped-the-feed-after-a-lost-state.md)
- [Inference took half of training's core outside a CPU cgroup](bugs/inference-takes-half-of-training.md)
- [An interrupted backup to S3 published a partial index](bugs/interrupted-s3-backup-publishes-index.md)
- [A joined key stayed valid after its name moved to the fleet file](bugs/joined-key-valid-after-move.md)
- [Kafka had no position where it had no row](bugs/kafka-positions-without-rows.md)
- [Validation on a Kafka topic scored trained rows](bugs/kafka-validation-overlaps-training.md)
- [An integer of 2**64 in a request ended the leader](bugs/large-integer-ends-leader.md)
- [After one outlier in the last row, the whole forecast stayed at the outlier](bugs/last-outlier-pinned-the-forecast.md)
- [`validate --follow` scored each slot from its first poll only](bugs/live-score-used-an-incomplete-slot.md)
- [A holder with a flapping link or a slow disk was never replaced](bugs/lossy-holder-is-never-replaced.md)
- [A lost state file after a batch of 1,000 files stopped the feed](bugs/lost-state-after-many-files.md)
- [A malformed JSON line withheld the rest of its file](bugs/malformed-json-line-withholds-file.md)
- [Moving one split point halted a job with a stock scheduler](bugs/moved-split-point-halts-job.md)
- [One new cell made `evaluate` report a worse model as better](bugs/new-cell-inflated-the-improvement.md)
- [A coordinator with a new disk never got the batch index of trimmed steps](bugs/new-disk-lacks-batch-index.md)
- [Records with a new field were skipped as invalid](bugs/new-fields-skipped-as-invalid.md)
- [A stream dropped the old rows of a file that starts with its newest](bugs/newest-first-file-loses-old-rows.md)
- [A notice for a learner discarded its copy, although the holders left earlier](bugs/notice-discards-learner.md)
- [Reissued and removed keys worked until a file was copied by hand](bugs/obsolete-keys-need-a-copied-file.md)
- [One record blocked its topic, also with `on_invalid = "skip"`](bugs/one-record-blocks-topic.md)
- [Corrected rows of one cell ended serving and training for all cells](bugs/one-resent-cell-stopped-all-forecasts.md)
- [An open quote withheld the rest of a CSV file](bugs/open-quote-withholds-file.md)
- [With `log_scale`, a short outage raised `q0.9` by a factor of 10^8](bugs/outage-inflated-the-upper-quantile.md)
- [A file that started within a fed one was fed again](bugs/overlapping-files-fed-twice.md)
- [Two callers of `safe-to-stop` were both approved](bugs/overlapping-stop-approvals.md)
- [A paced feed of hourly rows trained for 15 minutes of each hour](bugs/paced-feed-paused-between-rows.md)
- [One holder's exception in the build or the load failed a prediction](bugs/prediction-reports-unconfirmed-build-error.md)
- [A producer's certificate could submit under any name](bugs/producer-submits-under-any-name.md)
- [Deleted samples hid late ones in Prometheus](bugs/prometheus-deletion-hides-late-samples.md)
- [A read error looked like an empty file](bugs/read-error-looks-like-empty-file.md)
- [The leader kept every refused upload in memory](bugs/refused-uploads-exhaust-leader-memory.md)
- [A removed worker's key stayed valid if its name was used again](bugs/removed-key-valid-if-name-is-reused.md)
- [A renewal kept the private key of every joined worker](bugs/renewal-keeps-joined-keys.md)
- [A rerun during a halt blocked the drain of a healthy stage](bugs/rerun-during-halt.md)
- [A restart directly after a split's commit deleted a stage's only copies](bugs/restart-after-split-loses-stage.md)
- [A restore silently removed the coordinators that an old `client.toml` lacked](bugs/restore-drops-added-coordinators.md)
- [After a restore, one coordinator's crash stopped the job](bugs/restore-leaves-log-on-one-disk.md)
- [A restore undid a change of coordinators that was made on the empty disks](bugs/restore-undoes-coordinator-change.md)
- [A restore undid later revocations](bugs/restore-undoes-revocations.md)
- [`log resubmit` failed for any job that had had a new split](bugs/resubmit-fails-after-split.md)
- [A revoked operator's tokens stayed valid](bugs/revoked-operator-keeps-tokens.md)
- [Row counts, row indices, reshapes and batch normalization trained wrongly in microbatches](bugs/row-dependence-trains-wrongly.md)
- [Rows were submitted before their checksum](bugs/rows-before-their-checksum.md)
- [A running feed kept its batch size after an update](bugs/running-feed-keeps-batch-size.md)
- [A change of an S3 object within one second was missed](bugs/s3-change-within-one-second.md)
- [`--follow` trained on an object's cut last line](bugs/s3-follow-reads-cut-line.md)
- [`evaluate` scored forecasts with the hindsight of revised known columns](bugs/scores-used-revised-plans.md)
- [`validate` scored a forecast of 60 times the traffic as almost exact](bugs/scores-were-clipped.md)
- [A second host's source with the same name gave the forecaster no batch](bugs/second-source-of-a-producer-was-not-trained.md)
- [A single coordinator never led again behind an unreadable header](bugs/single-log-stops-at-unreadable-header.md)
- [A step without an update stored untrained weights under the newest options](bugs/skipped-step-relabels-weights.md)
- [Slots did not follow absolute time](bugs/slots-drifted-from-their-times.md)
- [The start or a stall of a copy made an ample notice look too short](bugs/slow-start-forecast.md)
- [A new split stored untrained weights under its own options](bugs/split-relabels-weights.md)
- [One worker that the command could not dial made a new split fail after a pause of 60 s](bugs/split-waits-for-unreachable-worker.md)
- [A starved call halted the job as a model error](bugs/starved-call-halts-as-model-error.md)
- [Starved holders stopped training, and the leader blamed a stage that only waited](bugs/starved-holders-stop-training.md)
- [With `interval`, a cell that started to carry traffic ended the feed](bugs/stated-interval-refused-valid-series.md)
- [Superseded files of Delta Lake, Iceberg and Hudi counted as data](bugs/table-logs-ignored.md)
- [A killed join left the token's key on the worker's disk](bugs/token-left-on-disk.md)
- [A revision's trial loaded the newest standby, not its own](bugs/trial-loads-another-standby.md)
- [An unportable operator in a rare branch committed](bugs/unportable-operator-in-rare-branch.md)
- [With one computation of each shard, a slow holder stayed for a minute](bugs/unraced-slow-holder-stays.md)
- [`update` accepted an optimizer that the job's learning-rate scale forbids](bugs/update-halts-scaled-job.md)
- [A validation ran new code or options on weights that they had not trained](bugs/validation-runs-new-code-on-old-weights.md)
- [A backup without a current snapshot was reported as verified](bugs/verified-backup-without-snapshot.md)
- [A successor from a weights-only export repeated all rows without the feed's state](bugs/weights-successor-without-feed-state.md)
- [A value above 1e100 stopped the forecaster's feed despite "skip"](bugs/huge-value-blocks-source.md)
- [A short silence locked out a node that awaited its reissued files](bugs/link-drop-revokes-reissued-key.md)
- [Nine outliers, two bursts or two outages still set the forecast](bugs/many-outliers-set-the-forecast.md)
- [A fleet on one machine with a DNS name never committed](bugs/named-host-counts-twice.md)
- [With experts, a new series changed the forecasts of the others](bugs/new-series-changed-the-experts-of-others.md)
- [A nightly idle period was removed as an outage](bugs/nightly-idle-period-was-removed-as-an-outage.md)
- [One Kafka partition without a leader blocked the others](bugs/offline-partition-blocks-topic.md)
- [The operator guard halted steps that had no unportable operator](bugs/operator-guard-halts-portable-steps.md)
- [An update changed the rate of a scheduler that reads the optimizer's state](bugs/recomputed-schedule-misses-optimizer-state.md)
- [A restore dropped a coordinator that was added after the backup](bugs/restore-drops-later-coordinator.md)
- [A backup could not be restored on other coordinator hosts](bugs/restore-needs-the-same-hosts.md)
- [The audit missed a row count in an index, and reported an unused one](bugs/row-count-as-index-or-in-shape-tensor.md)
- [Files with one unterminated row were never fed](bugs/single-unterminated-row-never-fed.md)
- [A stray quote still lost the rows after it](bugs/stray-quote-skips-enclosed-rows.md)
- [`validate` and a second producer permuted the model's columns](bugs/validation-ignores-column-order.md)
- [A joined worker that missed the end of a renewal never returned](bugs/worker-misses-end-of-renewal.md)
- [A burst of load on learners gave their copy slots away](bugs/burst-of-load-restarts-copies.md)
- [A holder was blamed for a source that was already blamed](bugs/silent-source-blames-its-receiver.md)
- [Unstable holders of one stage blocked the recovery of another](bugs/unstable-holders-block-recovery.md)
- [A sharded fault test fell behind its feed beside the other cluster tests](bugs/fault-tests-share-too-few-cores.md)
