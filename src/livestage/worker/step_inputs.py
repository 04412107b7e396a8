"""Gets the inputs of the stepper's next step, and starts that step.

    streams <-> records, for each step; either -> both, if a committed step's inputs stop arriving

A holder takes the streams of the adjacent stages, and a learner takes step records from its own stage.
"""

import enum

from livestage.protocol.digests import Buffer, compute_secure_digest
from livestage.protocol.messages import Announce, BatchResponse, Direction, ReadResponse, StreamPayload, View
from livestage.protocol.records import StageCommit, StepSpec
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.batch_fetcher import BatchFetcher
from livestage.transfer.reader import RangeReader
from livestage.worker.commit_cache import CommitCache
from livestage.worker.context import StageContext
from livestage.worker.record_fetcher import MAX_ATTEMPT_COUNT, RecordFetcher
from livestage.worker.record_store import RecordStore
from livestage.worker.step_run import get_stream_length
from livestage.worker.stepper import Stepper
from livestage.worker.subscription import StreamPosition, Subscription

_MAX_BATCH_STEPS = 8


class InputSource(enum.Flag):
    NONE = 0
    STREAMS = enum.auto()
    RECORDS = enum.auto()
    BOTH = STREAMS | RECORDS


class StepInputs:
    def __init__(self, context: StageContext, records: RecordStore, reader: RangeReader) -> None:
        self.source = InputSource.NONE
        self.record_fetcher = RecordFetcher(context, records, reader)
        self._context = context
        self._reader = reader
        has_neighbor = (not context.is_first_stage, not context.is_last_stage)
        self._subscriptions = {key: Subscription(context, key) for key in Direction if has_neighbor[key]}
        self._batch_fetcher = BatchFetcher(
            context.outbox, [item.name for item in context.config.coordinators]
        )
        self._batches: dict[int, tuple[bytes, memoryview]] = {}
        """Step to digest and payload."""
        self._progress: object = None
        self._progress_time = 0.0
        self._fallback_step = 0

    @property
    def is_cut_off(self) -> bool:
        return any(subscription.is_cut_off for subscription in self._subscriptions.values())

    def can_replay(self, stepper: Stepper, commits: CommitCache) -> bool:
        return (
            stepper.next_step >= commits.first_available_step
            and stepper.failed_attempt_count < MAX_ATTEMPT_COUNT
            and not self.record_fetcher.is_unavailable(stepper.next_step)
        )

    def handle_view(self, view: View) -> None:
        for subscription in self._subscriptions.values():
            subscription.handle_view(view)

    def handle_stream_message(
        self, sender: str, message: StreamPayload | Announce, view: View, stepper: Stepper
    ) -> None:
        subscription = self._subscriptions.get(message.direction)
        if subscription is None or not subscription.accepts_message(sender, message):
            return
        if isinstance(message, Announce):
            subscription.handle_announcement(sender, message)
        elif InputSource.STREAMS in self.source:
            stepper.add_payload(message)
            self._update_subscriptions(view, stepper)

    def handle_batch_message(
        self, sender: str, message: BatchResponse | ReadResponse, next_step: int
    ) -> None:
        if isinstance(message, ReadResponse):
            for (step, digest), payload in self._batch_fetcher.handle_response(sender, message).items():
                self._batches[step] = (digest, payload)
        elif 0 <= message.step - next_step < _MAX_BATCH_STEPS:
            self._batches[message.step] = (compute_secure_digest(message.payload), message.payload)

    def handle_tick(self, view: View) -> None:
        for subscription in self._subscriptions.values():
            subscription.handle_tick(view)

    def stop(self, view: View) -> None:
        self.source, self._progress = InputSource.NONE, None
        self.record_fetcher.fetch_records(view, [], can_download=False)
        self._batch_fetcher.set_missing_batches([])
        for subscription in self._subscriptions.values():
            subscription.stop()

    def supply_inputs(self, view: View, stepper: Stepper, commits: CommitCache) -> None:
        step, run = stepper.next_step, stepper.run
        self.source = self._choose_source(view, stepper)
        first_step = step + 1 if run is not None and run.has_all_inputs else step
        needed_commits = self._list_commits(view, commits, first_step)
        self.record_fetcher.fetch_records(view, needed_commits, InputSource.RECORDS in self.source)
        record, spec = self.record_fetcher.get_record(step), commits.fetch_runnable_spec(view, step)
        if run is not None and record is not None:
            stepper.complete_inputs(run, record)
        elif spec is not None and stepper.can_start():
            if record is not None:
                stepper.replay_step(record)
            elif InputSource.STREAMS in self.source and (batch := self._get_batch(spec)) is not None:
                stepper.start_step(spec, batch)
        self._update_subscriptions(view, stepper)
        self._fetch_batches(view, spec, stepper.version)

    def check_invariants(self) -> None:
        for subscription in self._subscriptions.values():
            subscription.check_invariants()

    def _choose_source(self, view: View, stepper: Stepper) -> InputSource:
        step, run, now = stepper.next_step, stepper.run, self._context.outbox.now
        usual_source = InputSource.STREAMS if view.is_holder else InputSource.RECORDS
        if step > view.head or (run is not None and run.has_all_inputs):
            self._progress = None
            return usual_source
        if self.record_fetcher.has_record(step):
            return InputSource.RECORDS
        progress = (step, *map(stepper.count_inputs, Direction), self._reader.received_bytes)
        if progress != self._progress:
            self._progress, self._progress_time = progress, now
        has_usual_source = view.is_holder or bool(view.get_other_holders())
        if (
            now - self._progress_time >= TIMEOUTS.silence_s
            or stepper.failed_attempt_count
            or not has_usual_source
        ):
            self._fallback_step = step
        return InputSource.BOTH if step == self._fallback_step else usual_source

    def _list_commits(self, view: View, commits: CommitCache, first_step: int) -> list[StageCommit]:
        known = []
        for step in range(first_step, view.head + 1)[: self.record_fetcher.get_prefetch_count()]:
            if (commit := commits.fetch_commit(view, step)) is None:
                break
            known.append(commit)
        return known

    def _update_subscriptions(self, view: View, stepper: Stepper) -> None:
        length = 0 if stepper.run is None else get_stream_length(stepper.run.spec)
        for direction, subscription in self._subscriptions.items():
            if InputSource.STREAMS in self.source:
                count = stepper.count_inputs(direction)
                position = StreamPosition(stepper.next_step, stepper.discard_count, count, count < length)
                subscription.set_position(view, position)
            else:
                subscription.stop()

    def _get_batch(self, spec: StepSpec) -> Buffer | None:
        if not self._context.needs_batch(spec):
            return b""
        digest, payload = self._batches.get(spec.step, (b"", None))
        return payload if digest == spec.batch_digest else None

    def _fetch_batches(self, view: View, spec: StepSpec | None, settled_version: int) -> None:
        """The download of the following step's batch overlaps this step."""
        if not (self._context.is_first_stage or self._context.is_last_stage):
            return
        self._batches = {step: batch for step, batch in self._batches.items() if step > settled_version}
        specs = []
        if spec is not None and InputSource.STREAMS in self.source:
            specs = [
                spec,
                *(other for other in view.pending if view.is_holder and other.step == spec.step + 1),
            ]
        missing = [(item.step, item.batch_digest) for item in specs if self._get_batch(item) is None]
        self._batch_fetcher.set_missing_batches(missing)
