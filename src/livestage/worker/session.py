"""A worker's membership of one stage: it connects the parts, and advances them after every event."""

from livestage.protocol.messages import (
    NO_VERSION,
    Announce,
    BatchResponse,
    CommitResponse,
    CopyProgress,
    Direction,
    Message,
    ObjectKind,
    PinRelease,
    PinRequest,
    PinResponse,
    ReadRequest,
    ReadResponse,
    StreamPayload,
    Subscribe,
    Unsubscribe,
    View,
)
from livestage.protocol.state import StageExecutor
from livestage.storage.worker_disk import StageFiles
from livestage.transfer.pins import PinServer
from livestage.transfer.reader import RangeReader
from livestage.worker.checkpointer import Checkpointer
from livestage.worker.commit_cache import CommitCache
from livestage.worker.context import StageContext
from livestage.worker.image_budget import ImageBudget
from livestage.worker.inbox import Inbox
from livestage.worker.publication import (
    IDLE_REPEAT_INTERVAL_S,
    LEADING_REPLICA_COUNT,
    REPEAT_INTERVAL_S,
    Publication,
)
from livestage.worker.record_fetcher import RecordFetcher
from livestage.worker.record_store import RecordStore
from livestage.worker.state_supplier import StateSupplier
from livestage.worker.step_run import get_stream_length
from livestage.worker.stepper import Stepper
from livestage.worker.subscription import Subscription

_FALLBACK_DELAY_S = 0.6
"""A committed step waits this long for its usual input, streams or a record, before it uses both."""
_PRUNE_INTERVAL_S = 1.0
_STUCK_AFTER_S = 1.4
"""After this long on one step, a worker repeats announcements and subscriptions more often."""
_CUT_OFF_TIMEOUT_S = 2.5 * REPEAT_INTERVAL_S


class StageSession:
    def __init__(self, context: StageContext, executor: StageExecutor, files: StageFiles) -> None:
        self.context = context
        self._commits = CommitCache(context)
        self._inbox = Inbox(context)
        self._records = RecordStore(context, files.record_sizes)
        self._pins = PinServer(context.environment, context.stage, self._handle_corrupt_pin)
        self._image_budget = ImageBudget(context, self._pins)
        self.reader = RangeReader(context.environment, context.stage)
        self.stepper = Stepper(context, executor, self._commits, self._inbox, self._records, self._pins)
        self.checkpointer = Checkpointer(context, self._records, files.checkpoint_versions)
        self._fetcher = RecordFetcher(context, self._commits, self._inbox, self._records, self.reader)
        self._supplier = StateSupplier(
            context,
            executor,
            self._commits,
            self.reader,
            self._records,
            self._fetcher,
            self.checkpointer,
            self.stepper,
        )
        self._publications: dict[Direction, Publication] = {}
        self._subscriptions: dict[Direction, Subscription] = {}
        for is_present, outgoing, incoming in (
            (not context.is_first_stage, Direction.BACKWARD, Direction.FORWARD),
            (not context.is_last_stage, Direction.FORWARD, Direction.BACKWARD),
        ):
            if is_present:
                self._publications[outgoing] = Publication(context, outgoing, self.stepper.outputs)
                self._subscriptions[incoming] = Subscription(context, incoming)
        self._waiting_key = (0, 0, 0)
        self._waiting_since_s = 0.0
        self._fallback_step = NO_VERSION
        self._prune_s = 0.0
        self._ticked_version = NO_VERSION
        self._progress_s = context.environment.get_time()
        self._progress_start = (0, 0)
        self.handle_view(context.view)

    def handle_view(self, view: View) -> None:
        context = self.context
        old_view, context.view = context.view, view
        if view.head_commit is not None:
            self._commits.add_commit(view.head_commit)
        self.reader.is_urgent = view.is_urgent
        self.reader.reserved_sources = _choose_reserved_sources(view)
        self._pins.members = [peer.name for peer in view.members]
        self._pins.is_only_holder = not any(peer.is_holder for peer in context.get_other_members())
        if view.generation != old_view.generation:
            self.stepper.handle_new_generation()
        if view.role is not old_view.role or view.epoch != old_view.epoch:
            self._progress_start = (self.reader.received_bytes, self._supplier.chunk_bytes)
        for subscription in self._subscriptions.values():
            subscription.handle_view()

    def handle_message(self, sender: str, message: Message) -> None:
        match message:
            case StreamPayload() | Announce():
                subscription = self._subscriptions.get(message.direction)
                if subscription is None or subscription.source_stage != message.source_stage:
                    return
                if isinstance(message, Announce):
                    subscription.handle_announce(sender, message)
                elif subscription.is_source_member(sender):
                    self._inbox.handle_payload(message)
            case Subscribe() if message.direction in self._publications:
                if message.source_stage == self.context.stage:
                    self._publications[message.direction].handle_subscribe(sender, message)
            case Unsubscribe() if message.direction in self._publications:
                self._publications[message.direction].handle_unsubscribe(sender)
            case ReadResponse():
                self.reader.handle_response(sender, message)
                self._inbox.handle_response(sender, message)
            case ReadRequest() if message.kind is ObjectKind.STEP_RECORD:
                self._records.serve_range(sender, message, self.stepper.version)
            case PinRequest() | PinRelease() | ReadRequest():
                self._pins.handle_message(sender, message)
            case PinResponse():
                self._supplier.handle_offer(sender, message)
            case BatchResponse():
                self._inbox.handle_batch(message)
            case CommitResponse():
                self._commits.handle_response(message)

    def handle_tick(self) -> None:
        self._inbox.fetch_missing_batches()
        context, stepper = self.context, self.stepper
        now_s = context.environment.get_time()
        view = context.view
        if (stepper.version == view.head and not view.pending) or stepper.version != self._ticked_version:
            self._ticked_version, self._progress_s = stepper.version, now_s
        is_stuck = now_s - self._progress_s >= _STUCK_AFTER_S or not context.is_holder
        interval_s = REPEAT_INTERVAL_S if is_stuck else IDLE_REPEAT_INTERVAL_S
        for publication in self._publications.values():
            publication.handle_tick(now_s, interval_s)
        for subscription in self._subscriptions.values():
            subscription.handle_tick(now_s, interval_s)
        self._pins.expire_leases()
        if now_s >= self._prune_s and stepper.version != NO_VERSION:
            self._prune_s = now_s + _PRUNE_INTERVAL_S
            floors = [*self._pins.get_pinned_versions(), context.view.learner_floor]
            learner_floor = min((floor for floor in floors if floor != NO_VERSION), default=NO_VERSION)
            self._records.prune(self.checkpointer.base_version, learner_floor)
            self._pins.first_record_step = min(self._records.sizes, default=stepper.version + 1)
            self._pins.record_bytes = self._records.record_bytes
            self._pins.step_compute_s = stepper.last_compute_s

    def advance_running_step(self) -> bool:
        """Do the part of `advance` that a payload or a finished pass needs, if that is all there is to do.

        Return whether it was. Most events are of this kind, and the next tick makes up for any other.
        """
        stepper, run = self.stepper, self.stepper.run
        if run is None or run.is_applying or stepper.applied is not None or run.inputs.record is not None:
            return False
        run.advance()
        if run.error is not None or run.is_ready_to_apply:
            return False
        for publication in self._publications.values():
            publication.advance()
        self._update_subscriptions(is_starting=False)
        return True

    def advance(self) -> None:
        context, stepper = self.context, self.stepper
        wait_s = self._get_input_wait_time()
        self._supplier.advance(wait_s)
        if stepper.version == NO_VERSION:
            self._stop_subscriptions()
            self._fetcher.advance(context.view.head + 1, can_download=False)
            return
        if wait_s >= _FALLBACK_DELAY_S or stepper.failed_attempt_count:
            self._fallback_step = stepper.next_step
        self._image_budget.advance()
        stepper.advance(self._can_use_streams(), self._can_apply)
        self._advance_checkpoints()
        if stepper.version != NO_VERSION:
            self._request_inputs()
        for publication in self._publications.values():
            publication.advance()
        floor = min(context.view.retention_floor, stepper.version)
        while stepper.outputs and (oldest := next(iter(stepper.outputs))) <= floor:
            del stepper.outputs[oldest]

    def close(self) -> None:
        self._stop_subscriptions()
        self._image_budget.close()
        self.checkpointer.cancel_write()
        if self._supplier.copy is not None:
            self._supplier.copy.cancel()

    def is_waiting_for_input(self) -> bool:
        now_s = self.context.environment.get_time()
        since_s = now_s - _CUT_OFF_TIMEOUT_S
        is_stuck = self.stepper.run is not None and self._progress_s + _STUCK_AFTER_S < since_s
        return is_stuck and any(item.is_cut_off(since_s) for item in self._subscriptions.values())

    def get_base_version(self) -> int:
        copy, version = self._supplier.copy, self.checkpointer.base_version
        return version if copy is None or version == NO_VERSION else max(version, copy.version)

    def get_progress(self) -> CopyProgress | None:
        if self.context.is_holder:
            return None
        copy, head = self._supplier.copy, self.context.view.head
        version = self.stepper.version if copy is None else copy.version
        remaining_bytes = 0 if version == NO_VERSION else max(0, head - version) * self._records.record_bytes
        if copy is not None or version == NO_VERSION:
            remaining_bytes += self.context.state_bytes if copy is None else copy.remaining_bytes
        return CopyProgress(
            self.reader.received_bytes - self._progress_start[0],
            self._supplier.chunk_bytes - self._progress_start[1],
            remaining_bytes,
            version,
            self._fetcher.sources if copy is None else copy.sources,
            self._supplier.has_abandoned_copy,
        )

    def _get_input_wait_time(self) -> float:
        """Return for how long the next step, if it is committed, has lacked inputs and received none."""
        stepper, now_s = self.stepper, self.context.environment.get_time()
        step, run = stepper.next_step, stepper.run
        if stepper.version == NO_VERSION or step > self.context.view.head or self._inbox.has_record(step):
            self._waiting_since_s = now_s
            return 0.0
        key = (step, sum(map(len, self._inbox.get_inputs(step).streams)), self.reader.received_bytes)
        if key != self._waiting_key or (run is not None and run.has_all_inputs):
            self._waiting_key, self._waiting_since_s = key, now_s
        return now_s - self._waiting_since_s

    def _can_apply(self) -> bool:
        if self._supplier.is_copy_reading:
            return False  # The copy may hold the settled image, beside its own buffer.
        return self._image_budget.can_apply(self.stepper.version, self.checkpointer.writing_version)

    def _can_use_streams(self) -> bool:
        step = self.stepper.next_step
        is_committed = step <= self.context.view.head
        if self._supplier.is_copy_active or self._inbox.has_record(step):
            return False
        run = self.stepper.run
        if is_committed and self._fetcher.has_local_record(step) and (run is None or not run.is_applying):
            return False
        if self.context.is_holder:
            return True
        has_record_source = any(peer.is_holder for peer in self.context.get_other_members())
        return is_committed and (step == self._fallback_step or not has_record_source)

    def _request_inputs(self) -> None:
        context, stepper = self.context, self.stepper
        step, run = stepper.next_step, stepper.run
        can_download = not self._supplier.is_copy_active and (
            not context.is_holder or step == self._fallback_step
        )
        self._fetcher.advance(step + 1 if run is not None and run.has_all_inputs else step, can_download)
        if self._can_use_streams():
            self._update_subscriptions(is_starting=True)
        else:
            self._stop_subscriptions()

    def _update_subscriptions(self, is_starting: bool) -> None:
        stepper, step, run = self.stepper, self.stepper.next_step, self.stepper.run
        streams = self._inbox.get_inputs(step).streams
        for direction, subscription in self._subscriptions.items():
            if is_starting or subscription.source is not None:
                count = len(streams[direction].payloads)
                is_complete = run is not None and count >= get_stream_length(run.spec)
                subscription.set_position(step, count, is_complete, stepper.discard_count)

    def _stop_subscriptions(self) -> None:
        for subscription in self._subscriptions.values():
            subscription.stop()

    def _advance_checkpoints(self) -> None:
        stepper, checkpointer = self.stepper, self.checkpointer
        if stepper.image is None or self._supplier.copy is not None:
            return
        checkpointer.prune(stepper.version)
        budget, has_pins = self._image_budget, self._pins.has_leases
        version, compute_s = stepper.version, stepper.settled_compute_s
        if checkpointer.writing_version is not None and not budget.can_hold(checkpointer.writing_version):
            checkpointer.yield_memory()
        is_last_shared = has_pins and budget.can_hold(version) and not budget.can_hold(None)
        is_due = checkpointer.is_due(version, compute_s, has_pins, is_last_shared)
        if is_due and budget.reserve_checkpoint_memory(version):
            checkpointer.write_checkpoint(version, stepper.image, compute_s, stepper.discard_state)

    def _handle_corrupt_pin(self, version: int, chunk_index: int) -> None:
        self.context.report_corruption(
            f"chunk {chunk_index} of version {version} in memory does not match its digest"
        )
        if version == self.stepper.version:
            self.stepper.discard_state()


def _choose_reserved_sources(view: View) -> list[str]:
    """Return the leading holders that copies can spare, while each learner still has a source."""
    holders = [peer.name for peer in view.members if peer.is_live and peer.is_holder]
    learner_count = sum(peer.is_live and not peer.is_holder for peer in view.members)
    if len(holders) <= LEADING_REPLICA_COUNT:
        return []
    return holders[: max(0, min(LEADING_REPLICA_COUNT, len(holders) - learner_count))]
