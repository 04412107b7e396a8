"""A worker's membership of one stage. It passes each event to its part, then updates the others.

A worker's key gives access only to what its role needs: state and step records go to the stage's members and
to operators, gradients to the members only, and `publication.py` sends tensors to the adjacent stages only.
"""

from msgspec.structs import replace

from livestage.protocol import messages
from livestage.protocol.environment import is_operator
from livestage.protocol.errors import CorruptDataError, check_invariant
from livestage.protocol.job import MAX_SHARD_COUNT
from livestage.protocol.messages import MAIN_STREAM, NO_VERSION, CopyProgress, Direction, Message, View, Vote
from livestage.protocol.records import StageCommit
from livestage.protocol.releases import list_releases
from livestage.protocol.speeds import HolderSpeed
from livestage.protocol.state import StateImage
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.worker_disk import StageFiles, get_checkpoint_path
from livestage.transfer.pins import create_refusal
from livestage.transfer.reader import RangeReader
from livestage.worker.actions import TaskFinished
from livestage.worker.backfill import BASE_CHECKPOINT_VERSION, Backfill, BackfillTask, ReadCheckpointRange
from livestage.worker.catch_up import CatchUp, OwnState
from livestage.worker.checkpointer import ReadCheckpoint, WriteCheckpoint
from livestage.worker.commit_cache import CommitCache
from livestage.worker.context import StageContext
from livestage.worker.copy_relay import CopyRelay
from livestage.worker.gradient_server import GradientServer
from livestage.worker.partial_copy import CopyTask, PartialCopy
from livestage.worker.pin_source import SpillTask
from livestage.worker.publication import Publication
from livestage.worker.record_fetcher import MAX_ATTEMPT_COUNT
from livestage.worker.record_store import RecordTask
from livestage.worker.rollback_loader import DigestImage, RollbackLoader
from livestage.worker.stage_builder import BuildTask, StageBuilder
from livestage.worker.state_copy import CopyPhase
from livestage.worker.state_keeper import StateKeeper
from livestage.worker.step_inputs import StepInputs
from livestage.worker.step_outputs import STEP_SLOT_COUNT, StreamKey
from livestage.worker.step_run import RunPhase, StepRun
from livestage.worker.step_tasks import ApplyUpdate, RunPass, StepTask
from livestage.worker.stepper import Stepper


class StageSession:
    def __init__(self, context: StageContext, view: View, files: StageFiles) -> None:
        self.view = view
        self.stepper = Stepper(context, view.generation)
        self._context = context
        self._reader = RangeReader(context.outbox, context.stage)
        self._commits = CommitCache(context)
        self._builder = StageBuilder(context)
        self._keeper = StateKeeper(context, files)
        self._catch_up = CatchUp(context, self._reader)
        self._relay = CopyRelay(context)
        self._backfill = Backfill(context, self._keeper.records, self._reader)
        self._rollback = RollbackLoader(context)
        self._inputs = StepInputs(context, self._keeper.records, self._reader, self._rollback)
        self._publications: dict[StreamKey, Publication] = {}
        self._gradient_server = GradientServer(context)
        self._last_vote: tuple[Vote | None, int, float] = (None, 0, 0.0)
        """With its term, and the time at which to repeat it."""
        self.handle_view(view)

    def handle_view(self, view: View) -> None:
        old, self.view = self.view, view
        if view.head_commit is not None:
            self._commits.add_commit(view.head_commit)
        if view is old or view.revision != old.revision:
            self._context.update_state_bytes(view.revision)
        if view.generation != old.generation:
            self.stepper.handle_new_generation(view.generation, view.head)
        self._catch_up.handle_view(view, (view.role, view.epoch) != (old.role, old.epoch))
        self._rollback.set_target(view.rollback)
        self._keeper.reserved_disk_bytes = self._rollback.reserved_disk_bytes
        self._inputs.streams.handle_view(view)
        self._gradient_server.handle_view(view)
        for publication in self._publications.values():
            publication.handle_view(view)
        self._update_parts()

    def handle_message(self, sender: str, message: Message) -> None:
        match message:
            case messages.RelayRequest() if sender in self.view.get_other_holders():
                self._inputs.relay.handle_request(sender, message, self.stepper)
            case messages.StreamPayload(self._context.stage) if sender in self.view.get_other_holders():
                self._inputs.relay.handle_payload(message, self.stepper)
                self._update_after_progress(message.step)
            case messages.StreamPayload() | messages.Announce():
                self._inputs.streams.handle_message(sender, message, self.view, self.stepper)
                # Only the main stream's reductions become outputs without a call to the executor.
                if message.stream == MAIN_STREAM or not self._is_computing(message.step):
                    self._update_after_progress(message.step)
            case messages.Subscribe() | messages.Unsubscribe() | messages.AnnounceRequest():
                key = StreamKey(message.stream, message.direction, message.slot)
                if (publication := self._find_publication(key)) is not None:
                    publication.handle_message(sender, message, self.stepper.outputs)
            case messages.GradientPayload() | messages.GradientInventory() | messages.GradientOffer():
                self._inputs.handle_gradient_message(sender, message, self.view, self.stepper)
                self._update_after_progress(message.step)
            case messages.GradientRequest() | messages.GradientPoll():
                self._gradient_server.handle_message(sender, message, self.view, self.stepper.outputs)
            case messages.ReadRequest():
                self._serve_range(sender, message)
            case messages.PinRequest(is_optional=True) if not self._keeper.is_pin_free(
                sender, message, self.view
            ):
                pass
            case messages.PinRequest() | messages.PinRelease():
                if isinstance(message, messages.PinRelease) or self._has_state_access(sender):
                    self._keeper.pins.handle_message(sender, message, self.view)
                    if isinstance(message, messages.PinRequest) and (
                        partial := self._get_relayed_copy(sender)
                    ):
                        self._relay.send_offer(sender, partial)
                    self._update_parts()
            case messages.PinResponse() if self._has_state_access(sender):
                self._catch_up.handle_offer(sender, message)
                self._update_parts()
            case messages.ReadResponse() | messages.BatchResponse():
                if isinstance(message, messages.ReadResponse):
                    self._reader.handle_response(sender, message)
                    self._rollback.handle_response(sender, message)
                self._inputs.handle_batch_message(sender, message, self.stepper.next_step)
                self._update_parts()
            case messages.RecordOffer() if is_operator(sender):
                self._rollback.handle_offer(sender, message.step)
            case messages.CommitResponse():
                self._commits.handle_response(message)
                self._update_parts()

    def handle_task(self, event: TaskFinished) -> None:
        keeper, result = self._keeper, event.result
        match event.task:
            case ApplyUpdate():
                self.stepper.handle_task(event)
            case StepTask() as step_task:
                self.stepper.handle_task(event)
                if type(step_task) is RunPass and self._is_computing(step_task.step):
                    self._send_pass_output(step_task)
                else:
                    self._update_after_progress(step_task.step)
                return
            case RecordTask():
                keeper.records.handle_task(event, self.view)
            case DigestImage() as digest_task:
                self._rollback.finish_verification(digest_task, result)
            case SpillTask():
                keeper.pins.handle_task(event)
            case CopyTask() if self._catch_up.copy is not None:
                self._catch_up.copy.handle_task(event)
            case BackfillTask():
                if (version := self._backfill.handle_task(event, self.view)) is not None:
                    keeper.adopt_backfill(version)
                    self.stepper.discard_state()  # The replay computes the outputs for lagging neighbors.
            case ReadCheckpointRange(peer, request):
                self._context.outbox.send(
                    peer, create_refusal(request) if isinstance(result, Exception) else result
                )
            case BuildTask():
                if (
                    image := self._builder.handle_task(event, self.view)
                ) is not None and not keeper.checkpointer.versions:
                    self.stepper.load_state(0, image)
            case ReadCheckpoint(version=version):
                keeper.checkpointer.finish_read(version, result, self.view)
                if isinstance(result, StateImage):
                    self.stepper.load_state(version, result)
            case WriteCheckpoint() as task:
                keeper.checkpointer.finish_write(task, result)
                if isinstance(result, CorruptDataError):
                    self.stepper.discard_state()
            case _ if isinstance(result, Exception):
                self._context.report.record_read_error(result)
        self._update_parts()

    def handle_tick(self) -> None:
        view, stepper, keeper = self.view, self.stepper, self._keeper
        stepper.handle_tick(view)
        self._inputs.handle_tick(view, stepper)
        self._rollback.handle_tick(view)
        keeper.pins.handle_tick()
        if not self._backfill.is_active:
            keeper.prune_files(view)
        if not view.is_holder:
            is_fetching_records = bool(self._inputs.record_fetcher.get_sources())
            self._catch_up.handle_tick(view, self._describe_state(), is_fetching_records)
        self._update_parts()

    def close(self) -> None:
        self._rollback.set_target(None)
        self._inputs.stop(self.view)
        self._backfill.stop_backfill(self.view)
        if self._catch_up.copy is not None:
            self._catch_up.copy.cancel()

    def get_disk_stage(self) -> int | None:
        return self._context.stage if self._keeper.checkpointer.versions else None

    def get_durable_version(self) -> int:
        is_usable = self.stepper.has_loaded and self._keeper.checkpointer.versions
        return self.stepper.version if is_usable else NO_VERSION

    def get_base_version(self) -> int:
        copy = self._catch_up.copy
        is_complete = copy is not None and copy.phase in (CopyPhase.COMPLETE, CopyPhase.PUBLISHING)
        return copy.version if copy is not None and is_complete else self._keeper.checkpointer.base_version

    def find_pinned_image(self, version: int) -> StateImage | None:
        return self._keeper.pins.find_pinned_image(version)

    def discard_corrupt_state(self, version: int) -> None:
        if version == self.stepper.version:
            self.stepper.discard_state()
            self._update_parts()

    def get_progress(self) -> CopyProgress | None:
        if self.view.is_holder:
            return None
        return self._catch_up.get_progress(
            self.view, self._describe_state(), self._inputs.record_fetcher.get_sources()
        )

    def create_rollback_report(self) -> messages.RollbackReport | None:
        return self._rollback.create_report(self._keeper.has_reserved_disk_space())

    def estimate_speed(self) -> HolderSpeed | None:
        """Each vote waits for a step record's write, which takes up to a tick on any disk."""
        speed = self._context.speed_meter.estimate_speed()
        disk_s = self._keeper.records.write_latency_s - TIMEOUTS.tick_s
        return replace(speed, update_s=speed.update_s + disk_s) if speed and disk_s > 0 else speed

    def get_transfer_s(self) -> dict[str, float]:
        return self._inputs.streams.meter.transfer_s

    def get_link_mbps(self) -> float | None:
        return self._reader.meter.peak_bytes_per_s * 8e-6 or None

    def is_cut_off(self) -> bool:
        return self._inputs.streams.is_cut_off

    def has_silent_source(self) -> bool:
        return self._inputs.has_silent_source

    def find_unavailable_step(self) -> int:
        return self._inputs.find_unavailable_step(self.stepper)

    def has_reached_neighbors(self) -> bool:
        return self._inputs.streams.has_reached_neighbors

    def check_invariants(self) -> None:
        checkpointer, version = self._keeper.checkpointer, self.get_durable_version()
        for part in (self.stepper, self._inputs.streams, self._catch_up, checkpointer):
            part.check_invariants()
        check_invariant(
            version < 0 or checkpointer.base_version <= version, "a checkpoint precedes the state"
        )
        first_step = max(checkpointer.base_version, self.view.retention_floor) + 1
        check_invariant(first_step > version or first_step in self.stepper.outputs, "outputs are retained")

    def _find_publication(self, key: StreamKey) -> Publication | None:
        """It is created on the first request, since steps of earlier revisions can have other shards."""
        context, (stream, direction, slot) = self._context, key
        is_at_end = context.is_last_stage if direction is Direction.FORWARD else context.is_first_stage
        is_valid = not is_at_end and MAIN_STREAM <= stream < MAX_SHARD_COUNT and 0 <= slot < STEP_SLOT_COUNT
        if key not in self._publications and is_valid:
            publication = self._publications[key] = Publication(context, direction, stream, slot)
            publication.handle_view(self.view)
            if (vote := self._last_vote[0]) is not None:
                publication.record_vote(vote.step)
        return self._publications.get(key)

    def _has_state_access(self, peer: str) -> bool:
        return is_operator(peer) or any(member.name == peer for member in self.view.members)

    def _get_relayed_copy(self, peer: str) -> PartialCopy | None:
        copy = self._catch_up.copy
        return copy.partial if copy and (self.view.recipient, peer) in self.view.copy_relays else None

    def _serve_range(self, peer: str, request: messages.ReadRequest) -> None:
        kind = request.kind if self._has_state_access(peer) else None
        if kind is messages.ObjectKind.STEP_RECORD:
            records, applied = self._keeper.records, self.stepper.applied
            # An uncommitted record is checked against a rollback's plan.
            is_pending = applied is not None and applied.spec.rollback
            is_durable = bool(applied and is_pending and records.store_record(applied.record))
            records.serve_range(peer, request, self.stepper.version + is_durable)
        elif kind is not messages.ObjectKind.STATE:
            self._context.outbox.send(peer, create_refusal(request))
        elif request.version == BASE_CHECKPOINT_VERSION and self._keeper.checkpointer.versions:
            path = get_checkpoint_path(self._context.stage, self._keeper.checkpointer.base_version)
            self._context.outbox.start_task(ReadCheckpointRange(peer, request, path))
        elif self._rollback.is_target(request.digest):
            self._context.outbox.send(peer, self._rollback.read_range(request))
        elif (partial := self._get_relayed_copy(peer)) and self._relay.serve_range(peer, request, partial):
            pass
        elif (version := self._keeper.pins.handle_message(peer, request, self.view)) is not None:
            self.discard_corrupt_state(version)

    def _is_computing(self, step: int) -> bool:
        run, early_run = self.stepper.run, self.stepper.early_run
        run = early_run if early_run is not None and early_run.step == step else run
        return run is not None and run.phase is RunPhase.COMPUTING

    def _send_pass_output(self, task: RunPass) -> None:
        key = StreamKey(task.stream, task.direction, self.stepper.get_slot(task.step, task.stream))
        if publication := self._publications.get(key):
            publication.send_payloads(self.stepper.outputs)

    def _update_after_progress(self, step: int) -> None:
        """Most events are a payload or a pass in the middle of a step, which can only add outputs."""
        if self._is_computing(step):
            self._send_outputs()
        else:
            self._update_parts()

    def _update_parts(self) -> None:
        view, stepper, keeper = self.view, self.stepper, self._keeper
        if stepper.applied is not None:
            self._settle_step(stepper.applied)
        can_rerun = max(view.retention_floor, keeper.checkpointer.base_version) < view.rerun_step
        if can_rerun and keeper.checkpointer.versions and not stepper.has_shard_outputs(view.rerun_step):
            self._context.outbox.log_event("state_rewound", version=stepper.version, step=view.rerun_step)
            stepper.discard_state()
        if view.is_holder and stepper.version >= 0 and self._catch_up.copy is None:
            self._catch_up.finish_catch_up()
            if self._inputs.prefetcher.records:
                self._prefetch_records()
        else:
            self._obtain_state()
        version = NO_VERSION if self._catch_up.copy else self.get_durable_version()
        self._backfill.continue_backfill(view, version, keeper.checkpointer.base_version, self._commits)
        keeper.set_settled_state(stepper.version, stepper.image, stepper.last_replay_s)
        for peer, request in self._relay.take_waiting_reads():
            self._serve_range(peer, request)
        is_deferred = view.is_step_deferred and stepper.version >= view.head
        is_deferred |= self._is_download_suspended()
        if self.get_durable_version() == NO_VERSION or self._catch_up.is_copy_active or is_deferred:
            self._inputs.stop(view)
        else:
            self._inputs.supply_inputs(view, stepper, self._commits)
            if keeper.can_apply:
                stepper.apply_step()
        if stepper.run is not None and stepper.run.phase is RunPhase.APPLYING:
            keeper.records.store_record(stepper.run.record)
        self._send_outputs()
        stepper.discard_outputs(view.retention_floor)
        if self._catch_up.copy is None:
            keeper.write_due_checkpoint(view)

    def _send_outputs(self) -> None:
        for publication in self._publications.values():
            publication.send_payloads(self.stepper.outputs)
        self._gradient_server.send_parts(self.view, self.stepper.outputs)

    def _settle_step(self, run: StepRun) -> None:
        is_durable = self._keeper.records.store_record(run.record)
        commit = self._commits.fetch_commit(self.view, run.step)
        if is_durable and self.view.is_holder and not self._may_differ_by_release(run, commit):
            self._send_vote(run)
        if commit is not None:
            self.stepper.settle_step(run, commit, is_durable)

    def _may_differ_by_release(self, run: StepRun, commit: StageCommit | None) -> bool:
        """The leader would quarantine a holder whose vote for a committed step has another release's bits."""
        return (
            run.step <= self.view.head
            and len(list_releases(self._context.manifest, run.spec)) > 1
            and (commit is None or run.result != commit.get_voted_result())
        )

    def _send_vote(self, run: StepRun) -> None:
        """Repeat it for a new leader, and in case it is lost."""
        view, outbox = self.view, self._context.outbox
        if run.result is not None:
            vote = Vote(
                view.incarnation,
                view.epoch,
                run.step,
                run.generation,
                run.spec.compute_digest(),
                self.stepper.digest,
                run.result,
                run.total,
                tuple(run.shards.shard_results.values()) if run.shards else (),
                tuple(run.shards.sum_results.values()) if run.shards else (),
            )
            if (vote, view.term) != self._last_vote[:2] or outbox.now >= self._last_vote[2]:
                self._last_vote = (vote, view.term, outbox.now + TIMEOUTS.retry_s)
                outbox.send(view.leader, vote)
                for publication in self._publications.values():
                    publication.record_vote(run.step)

    def _obtain_state(self) -> None:
        """Work toward a state from which the stepper can reach the head: a checkpoint, the seed or a copy."""
        view, stepper, catch_up = self.view, self.stepper, self._catch_up
        checkpointer = self._keeper.checkpointer
        self._prefetch_records()
        if (copied := catch_up.continue_copy(view, self._describe_state(), self._commits)) is not None:
            self._keeper.adopt_copy(copied[0])
            stepper.load_state(*copied)
        if (version := self._choose_checkpoint()) is not None:
            if checkpointer.is_available and not catch_up.is_copy_active:
                stepper.discard_state()
                self._builder.prepare_executor()
                checkpointer.start_read(version)
        elif stepper.version == view.head and self._commits.fetch_state_digest(view, view.head) not in (
            None,
            stepper.digest,
        ):
            self._context.report.record_corruption(f"checkpoint {view.head} differs from the commit record")
            checkpointer.delete_checkpoints()
            stepper.discard_state()
        elif stepper.version >= view.head:
            catch_up.finish_catch_up()
        elif self._builder.can_initialize(view):
            self._builder.create_initial_state()
        elif (
            not catch_up.copy
            and catch_up.is_copy_needed(view, self._describe_state())
            and catch_up.start_copy(view)
        ):
            checkpointer.cancel_write()
            self._builder.prepare_executor()

    def _prefetch_records(self) -> None:
        prefetcher, copy = self._inputs.prefetcher, self._catch_up.copy
        version = self.stepper.version if copy is None else copy.version
        can_download = self._catch_up.should_prefetch_records and not self._is_download_suspended()
        prefetcher.fetch_records(self.view, self._commits, version, can_download)
        if copy is not None:
            copy.prefetched_step = prefetcher.get_last_step(version)

    def _is_download_suspended(self) -> bool:
        """A download has the worker's priority, so it would take CPU time from the other processes."""
        return self.view.is_copy_deferred and self._context.report.is_starved

    def _choose_checkpoint(self) -> int | None:
        versions, stepper = self._keeper.checkpointer.versions, self.stepper
        if not versions:
            return None
        if stepper.version == NO_VERSION:
            # Outputs of the steps after the retention floor must be recomputed for lagging neighbors.
            return max(
                [version for version in versions if version <= self.view.retention_floor] or versions[:1]
            )
        step, run = stepper.next_step, stepper.run
        has_inputs = self._inputs.record_fetcher.has_record(step) or (run is not None and run.has_all_inputs)
        # It skips a damaged record, or a step whose code has been replaced.
        can_replay = has_inputs and stepper.failed_attempt_count < MAX_ATTEMPT_COUNT
        return versions[-1] if versions[-1] >= step and not can_replay else None

    def _describe_state(self) -> OwnState:
        stepper, records, floor = self.stepper, self._keeper.records, self.view.retention_floor
        versions = self._keeper.checkpointer.versions
        return OwnState(
            stepper.version,
            stepper.image,
            bool(versions),
            floor in records.sizes or max([stepper.version, *versions]) >= floor,
            records.last_step,
            records.record_bytes,
            stepper.last_replay_s,
            self._inputs.can_replay(stepper, self._commits),
            records.write_latency_s,
        )
