"""Gets the inputs of the stepper's next step, and starts that step.

    streams <-> records, for each step; either -> both, if a committed step's inputs stop arriving

A holder takes the streams of the adjacent stages, and a learner takes step records from its own stage.
A holder that is cut off from an adjacent stage gets the streams through its own.

In a sharded step, a holder also exchanges gradients with its stage, and needs only the sums once the step is
committed. A member that gets neither those nor the step record computes the sums itself, and the
shards whose pieces no other member has. After a wrong result, it computes all shards.
"""

import enum

from livestage.protocol.digests import Buffer, compute_secure_digest, compute_stream_digest
from livestage.protocol.environment import Lane
from livestage.protocol.messages import (
    MAIN_STREAM,
    VERIFIED_GENERATION,
    BatchResponse,
    Direction,
    GradientInventory,
    GradientOffer,
    GradientPayload,
    ReadResponse,
    View,
)
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.records import Reduction, StageCommit, StageResult, StepSpec
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.batch_fetcher import BatchFetcher
from livestage.transfer.reader import RangeReader
from livestage.worker.commit_cache import CommitCache
from livestage.worker.context import StageContext
from livestage.worker.gradient_fetcher import GradientFetcher
from livestage.worker.input_relay import InputRelay
from livestage.worker.record_fetcher import MAX_ATTEMPT_COUNT, RecordFetcher
from livestage.worker.record_prefetcher import RecordPrefetcher
from livestage.worker.record_store import RecordStore
from livestage.worker.rollback_loader import RollbackLoader
from livestage.worker.routing import list_replicas
from livestage.worker.shard_work import Work
from livestage.worker.step_outputs import STEP_SLOT_COUNT
from livestage.worker.step_run import StepRun
from livestage.worker.stepper import Stepper
from livestage.worker.stream_inputs import StreamInputs

_MAX_BATCH_STEPS = 8


class InputSource(enum.Flag):
    NONE = 0
    STREAMS = enum.auto()
    RECORDS = enum.auto()
    BOTH = STREAMS | RECORDS


class StepInputs:
    def __init__(
        self, context: StageContext, records: RecordStore, reader: RangeReader, rollback: RollbackLoader
    ) -> None:
        self.source = InputSource.NONE
        self.prefetcher = RecordPrefetcher(context, records, reader)
        self.record_fetcher = RecordFetcher(context, records, reader, self.prefetcher.records)
        self.streams = StreamInputs(context)
        self._context = context
        self._reader = reader
        self._rollback = rollback
        self._gradients = [GradientFetcher(context) for _ in range(STEP_SLOT_COUNT)]
        """By the slot of the shards' streams."""
        self.relay = InputRelay(context)
        self._batch_fetcher = BatchFetcher(context.outbox, context.coordinator_names)
        self._batches: dict[int, tuple[bytes, memoryview]] = {}
        """Step to digest and payload."""
        self._progress: object = None
        self._progress_time = 0.0
        self._fallback_step = 0
        self._urgent_head = 0
        """The head when commits last waited for this learner. The survivor may lack the steps up to it."""
        self._reached_time = context.outbox.now
        self._busy_time = 0.0
        """When the executor last had a call to run."""

    @property
    def has_silent_source(self) -> bool:
        return self.streams.has_silent_sources or any(
            fetcher.has_silent_source for fetcher in self._gradients
        )

    def find_unavailable_step(self, stepper: Stepper) -> int:
        """Return the committed sharded step of which neither the record nor the streams arrive, or 0."""
        run, idle_s = stepper.run, self._context.outbox.now - max(self._progress_time, self._busy_time)
        lacks_sums = run is not None and run.shards is not None and not run.shards.has_all_sums
        is_stuck = lacks_sums and self.source is InputSource.BOTH and idle_s >= TIMEOUTS.silence_s
        return stepper.next_step if is_stuck else 0

    def can_replay(self, stepper: Stepper, commits: CommitCache) -> bool:
        return (
            stepper.next_step >= commits.first_available_step
            and stepper.failed_attempt_count < MAX_ATTEMPT_COUNT
            and not self.record_fetcher.is_unavailable(stepper.next_step)
        )

    def handle_gradient_message(
        self,
        sender: str,
        message: GradientPayload | GradientInventory | GradientOffer,
        view: View,
        stepper: Stepper,
    ) -> None:
        fetcher = self._gradients[stepper.get_slot(message.step, 0)]
        if isinstance(message, GradientInventory):
            fetcher.handle_inventory(sender, message, view)
        elif isinstance(message, GradientOffer):
            fetcher.handle_offer(sender, message)
        elif (
            (run := stepper.find_active_run(message.step)) is not None
            and message.stage == self._context.stage
            and message.generation in (run.generation, VERIFIED_GENERATION)
            and fetcher.accept_part(sender, message)
        ):
            stepper.add_gradient_part(run, message.part, message.payload)

    def handle_batch_message(
        self, sender: str, message: BatchResponse | ReadResponse, next_step: int
    ) -> None:
        if isinstance(message, ReadResponse):
            for (step, digest), payload in self._batch_fetcher.handle_response(sender, message).items():
                self._batches[step] = (digest, payload)
        elif 0 <= message.step - next_step < _MAX_BATCH_STEPS:
            self._batches[message.step] = (compute_secure_digest(message.payload), message.payload)

    def handle_tick(self, view: View, stepper: Stepper) -> None:
        self.streams.handle_tick(view)
        run, outbox = stepper.active_run, self._context.outbox
        if view.is_urgent:
            self._urgent_head = view.head
        if self.streams.has_reached_neighbors:
            self._reached_time = outbox.now
        # On a saturated link, answers are late too, and relayed streams would only add to the queue.
        is_cut_off = outbox.now - self._reached_time > TIMEOUTS.max_queue_s
        if is_cut_off and run is not None and run.step == view.head + 1:
            self.relay.request_inputs(view, run)
        for run in stepper.active_runs:
            if run.shards is not None:
                is_awaited = run.step <= view.head or all(
                    map(run.outputs.is_complete, run.shards.work.shards[:1])
                )
                self._gradients[run.outputs.get_slot(0)].handle_tick(is_awaited)
        if outbox.get_running_task(Lane.COMPUTE) is not None:
            self._busy_time = outbox.now

    def stop(self, view: View) -> None:
        self.source, self._progress = InputSource.NONE, None
        self.record_fetcher.fetch_records(view, [], can_download=False)
        self._batch_fetcher.set_missing_batches([])
        self.streams.stop()
        for fetcher in self._gradients:
            fetcher.stop()

    def supply_inputs(self, view: View, stepper: Stepper, commits: CommitCache) -> None:
        self._update_work(view, stepper, stepper.applied)
        step, run = stepper.next_step, stepper.run
        spec = commits.fetch_runnable_spec(view, step)
        self.source = self._choose_source(view, stepper, spec is not None and spec.is_sharded)
        _attach_commit(run, spec, view, commits)
        first_step = step + 1 if run is not None and run.has_all_inputs else step
        needed_steps = range(first_step, view.head + 1)[: self.record_fetcher.get_prefetch_count()]
        needed_commits = commits.fetch_commits(view, needed_steps)
        record = None
        if spec is not None and spec.rollback is not None:
            self.source = InputSource.RECORDS
            if run is None and step > view.head and (record := self._rollback.create_record(spec)) is None:
                digest = spec.rollback.state_digests[self._context.stage]
                empty = compute_stream_digest(())
                result = StageResult(empty, empty, empty, empty, digest)
                needed_commits = [StageCommit(spec, Reduction(), result)]
        self.record_fetcher.fetch_records(view, needed_commits, InputSource.RECORDS in self.source)
        record = record or self.record_fetcher.get_record(step)
        if run is not None and record is not None:
            stepper.complete_inputs(run, record)
        elif spec is not None and stepper.can_start():
            if record is not None:
                stepper.replay_step(record)
            elif InputSource.STREAMS in self.source and (batch := self._get_batch(spec)) is not None:
                stepper.start_step(spec, batch)
            _attach_commit(stepper.run, spec, view, commits)
        self._update_work(view, stepper, stepper.run)
        self._start_early_step(view, stepper)
        self._update_work(view, stepper, stepper.early_run)
        self._request_inputs(view, stepper, spec)

    def _start_early_step(self, view: View, stepper: Stepper) -> None:
        """Only a holder with a shard in that step gains from it."""
        step = stepper.next_step + 1
        if (assignment := view.get_assignment(step)) and assignment.own.list_shards(view.recipient):
            spec = next((spec for spec in view.pending if spec.step == step), None)
            if view.is_holder and spec is not None and stepper.can_start_early(spec):
                stepper.start_step(spec, b"")

    def _update_work(self, view: View, stepper: Stepper, run: StepRun | None) -> None:
        if run is None or run.shards is None:
            return
        work, name = Work(), view.recipient
        shards, slices = tuple(range(run.spec.shard_count)), tuple(range(run.spec.slice_count))
        if (assignment := view.get_assignment(run.step)) is not None and run.generation == view.generation:
            own_slices = tuple(index for index in slices if name in assignment.own.get_reducers(index))
            work = Work(tuple(assignment.own.list_shards(name)), own_slices)
        elif run is stepper.run and run.commit is not None:
            if self.source is InputSource.BOTH and not run.shards.has_all_sums:
                parts = run.outputs.parts
                missing = tuple(s for s in shards if not all((s, index) in parts for index in slices))
                # The first holders keep the order of the adjacent stages, and the others meet them halfway.
                is_reversed = name in list_replicas(view.members)[QUORUM_SIZE:]
                work = Work(missing[::-1] if is_reversed else missing, slices)
            elif 0 < view.rerun_step <= run.step:
                work = Work(shards, needs_pieces=False)
        stepper.set_work(run, work, self._get_batch(run.spec))

    def _request_inputs(self, view: View, stepper: Stepper, spec: StepSpec | None) -> None:
        streams, idle_fetchers = [], list(self._gradients)
        has_total = spec is not None and spec.is_sharded and spec.step <= view.head
        if InputSource.STREAMS in self.source and not has_total:
            streams.append((stepper.active_step, MAIN_STREAM))
        for run in stepper.active_runs:
            if run.shards is not None:
                streams += [(run.step, shard) for shard in run.shards.list_running_shards()]
                idle_fetchers.remove(fetcher := self._gradients[run.outputs.get_slot(0)])
                fetcher.fetch_parts(view, run.outputs, run.shards.work.slices, stepper)
        for fetcher in idle_fetchers:
            fetcher.stop()
        self.streams.set_streams(view, stepper, streams)
        needs_batch = InputSource.STREAMS in self.source or bool(streams)
        self._fetch_batches(view, spec if needs_batch else None, stepper.version)

    def _choose_source(self, view: View, stepper: Stepper, is_sharded: bool) -> InputSource:
        step, run, now = stepper.next_step, stepper.run, self._context.outbox.now
        uses_streams = view.is_holder and not (is_sharded and run is None and step <= view.head)
        usual_source = InputSource.STREAMS if uses_streams else InputSource.RECORDS
        if step > view.head or (run is not None and run.has_all_inputs):
            self._progress = None
            return usual_source
        if self.record_fetcher.has_record(step):
            return InputSource.RECORDS
        streams = range(MAIN_STREAM, run.spec.shard_count if run else 0)
        payload_count = sum(
            stepper.count_inputs(step, stream, key) for stream in streams for key in Direction
        )
        progress = (step, payload_count + len(run.outputs.parts if run else ()), self._reader.received_bytes)
        if progress != self._progress:
            self._progress, self._progress_time = progress, now
        # The sums of a committed sharded step come from the stage's own holders.
        has_usual_source = (uses_streams and not is_sharded) or bool(view.get_other_holders())
        is_refused = self.record_fetcher.is_refused_by_all(step, view.get_other_holders())
        if (
            now - self._progress_time >= TIMEOUTS.silence_s
            or stepper.failed_attempt_count
            or not has_usual_source
            # A lagging survivor that lacked the previous step's record lacks this one too.
            or ((view.is_urgent or is_refused) and 0 < self._fallback_step == step - 1)
            or (is_refused and step <= self._urgent_head)
        ):
            self._fallback_step = step
        return InputSource.BOTH if step == self._fallback_step else usual_source

    def _get_batch(self, spec: StepSpec) -> Buffer | None:
        if not self._context.needs_batch(spec):
            return b""
        digest, payload = self._batches.get(spec.step, (b"", None))
        return payload if digest == spec.batch_digest else None

    def _fetch_batches(self, view: View, spec: StepSpec | None, settled_version: int) -> None:
        """The downloads of the following steps' batches overlap this step."""
        if not (self._context.is_first_stage or self._context.is_last_stage):
            return
        self._batches = {step: batch for step, batch in self._batches.items() if step > settled_version}
        specs = []
        if spec is not None:
            last_step = spec.step + 1 + spec.full_plan.update_delay
            specs = [
                spec,
                *(item for item in view.pending if view.is_holder and spec.step < item.step <= last_step),
            ]
        missing = [(item.step, item.batch_digest) for item in specs if self._get_batch(item) is None]
        self._batch_fetcher.set_missing_batches(missing)


def _attach_commit(run: StepRun | None, spec: StepSpec | None, view: View, commits: CommitCache) -> None:
    if run is not None and run.spec.is_sharded and run.spec == spec and run.step <= view.head:
        run.commit = commits.fetch_commit(view, run.step)
