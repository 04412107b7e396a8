"""A worker's dealings with the coordinators: views in, heartbeats out, and one session per stage.

    idle -> claiming (its data directory, for a stage) -> member -> idle | claiming

A worker acts only on views that name its own incarnation, so a restarted process changes nothing on its
disk until the membership has voided the votes of the previous one.
"""

import enum
import math
import random
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from livestage import __version__
from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.environment import FileSystem, Lane, is_operator
from livestage.protocol.errors import check_invariant
from livestage.protocol.hash_seed import get_process_hash_seed
from livestage.protocol.heartbeats import IDLE_HEARTBEAT_INTERVAL_S, compute_heartbeat_interval
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import (
    NO_VERSION,
    Heartbeat,
    ReadRequest,
    ReadResponse,
    ReportRevocations,
    Role,
    SplitOffer,
    View,
    ViewDelta,
)
from livestage.protocol.nodes import WorkerConfig
from livestage.protocol.records import Revision
from livestage.protocol.replication import (
    AnnounceCoordinators,
    ConfirmTerm,
    DiscardWitness,
    RequestRevocations,
    StoreWitness,
    TermConfirmed,
)
from livestage.protocol.revisions import StoredStage, select_stored_stage
from livestage.protocol.revocations import RevocationList
from livestage.protocol.timeouts import TIMEOUTS
from livestage.protocol.view_deltas import apply_delta
from livestage.protocol.witness import Witness
from livestage.storage.worker_disk import StageFiles, claim_stage_files, delete_incomplete_files
from livestage.transfer.pins import create_refusal
from livestage.worker import actions
from livestage.worker.actions import Action, DiskTask, Event, MessageReceived, Outbox, Task, TaskFinished
from livestage.worker.context import NeighborLink, StageContext
from livestage.worker.coordinator_list import CoordinatorList
from livestage.worker.dial_probes import DialProber
from livestage.worker.readiness import ReadinessProber, SyncProbeFile
from livestage.worker.report import FileKind, Report
from livestage.worker.revision_keeper import RevisionKeeper
from livestage.worker.revocation_keeper import RevocationKeeper, WriteRevocations
from livestage.worker.session import StageSession
from livestage.worker.spare_disk import ProbeSpareDisk, SpareDiskProber
from livestage.worker.split_loader import SplitLoader, WriteSplitImage
from livestage.worker.witness_keeper import WitnessKeeper, WriteWitness


class WorkerPhase(enum.Enum):
    IDLE = "idle"
    CLAIMING = "claiming"
    MEMBER = "member"


@dataclass(eq=False)
class _ClaimFiles(DiskTask):
    stage: int
    split_step: int

    def run(self, file_system: FileSystem) -> StageFiles:
        return claim_stage_files(file_system, self.stage, self.split_step)


@dataclass(eq=False)
class _DeleteIncompleteFiles(DiskTask):
    split_step: int

    def run(self, file_system: FileSystem) -> None:
        delete_incomplete_files(file_system, self.split_step)


class WorkerMachine:
    def __init__(
        self,
        generator: random.Random,
        manifest: JobManifest,
        config: WorkerConfig,
        revision: Revision | None,
        refusal: str | None,
    ) -> None:
        self.incarnation = generator.getrandbits(62)
        self.phase = WorkerPhase.IDLE
        self.view: View | None = None
        self.session: StageSession | None = None
        self.is_last_stage = False
        self.drain_deadline: float | None = None
        self._drain_deadlines: dict[str, float] = {}
        """By reason."""
        self._manifest = manifest
        self._config = config
        self._outbox = Outbox(generator)
        self._report = Report(self._outbox, refusal)
        self._revisions = RevisionKeeper(self._outbox, self._report, revision)
        self._split = SplitLoader(self._outbox)
        self._witnesses = WitnessKeeper(self._outbox)
        self._revocations = RevocationKeeper(self._outbox)
        self._readiness = ReadinessProber(self._outbox)
        self._spare_disk = SpareDiskProber(self._outbox, self._report)
        self._dials = DialProber(self._outbox)
        self._neighbor_links: Sequence[NeighborLink] = ()
        self._context: StageContext | None = None
        self._coordinators = CoordinatorList(self._outbox, config.coordinators)
        self._leader: str | None = None
        self._has_missed_view = False
        self._checkpoint: StoredStage | None = None
        """What the disk has while no session runs."""
        self._claim_time = self._broadcast_time = -math.inf
        """When the next claim is due, and when the last heartbeat went to all coordinators."""
        self._reported_state: object = None
        self._heartbeat_interval_s = compute_heartbeat_interval(manifest.config)
        self._periodic_heartbeat: tuple[Heartbeat | None, float] = (None, -math.inf)
        """The last one that a tick sent, and its time."""
        self._skipped_tick_count = 0
        self._start_time = 0.0

    @property
    def is_released(self) -> bool:
        return self.view is not None and self.view.role is Role.RELEASED

    @property
    def exit_deadline(self) -> float | None:
        return self._drain_deadlines.get(actions.SIGNAL_REASON)

    def set_config(self, config: WorkerConfig) -> None:
        self._config = config
        if self._context is not None:
            self._context.config = config

    def start(
        self,
        checkpoint: StoredStage | None,
        split_image: StoredStage | None,
        damage: str | None,
        witness: Witness,
        revocations: RevocationList,
        start_time: float,
    ) -> list[Action]:
        self._start_time = start_time
        self._witnesses.set_durable_witness(witness)
        self._revocations.durable_list = revocations
        self._checkpoint, self._split.stored_image = checkpoint, split_image
        if damage is not None:
            self._report.record_corruption(damage)
        self._coordinators.adopt_set(CoordinatorSet())
        return self._outbox.take_actions()

    def handle_event(self, event: Event, now: float) -> list[Action]:
        self._outbox.start_event(now)
        match event:
            case MessageReceived(sender, message):
                if isinstance(message, ReadResponse):
                    self._split.handle_response(sender, message)
                if isinstance(message, View):
                    self._handle_view(sender, message)
                elif isinstance(message, ViewDelta):
                    self._handle_delta(sender, message)
                elif isinstance(message, StoreWitness):
                    self._witnesses.store_witness(message.witness, sender if message.is_awaited else None)
                elif isinstance(message, DiscardWitness):
                    self._leave_history(sender, message)
                elif isinstance(message, RequestRevocations):
                    self._outbox.send(sender, ReportRevocations(self._revocations.durable_list))
                elif isinstance(message, ConfirmTerm):
                    if self.view is not None and self.view.term == message.term:
                        self._outbox.send(sender, TermConfirmed(message))
                elif isinstance(message, AnnounceCoordinators):
                    self._handle_announcement(sender, message)
                elif isinstance(message, SplitOffer):
                    # A claim deletes the image of an uncommitted split. The client repeats the offer.
                    if is_operator(sender) and self.phase is not WorkerPhase.CLAIMING:
                        self._split.handle_offer(sender, message, self.view)
                elif self.session is not None:
                    self.session.handle_message(sender, message)
                elif isinstance(message, ReadRequest):
                    self._outbox.send(sender, create_refusal(message))
            case TaskFinished(task):
                self._outbox.finish_task(task)
                if not task.is_cancelled:
                    self._handle_task(event)
            case actions.Ticked():
                self._handle_tick()
            case actions.TimerFired(callback):
                callback()
            case actions.DrainRequested(reason, timeout_s):
                self._update_drain(reason, timeout_s)
            case actions.StarvationChanged():
                self._report.record_starvation(event)
            case actions.ImageCorrupted(version, detail):
                self._report.record_corruption(detail)
                if self.session is not None:
                    self.session.discard_corrupt_state(version)
        if self.phase is WorkerPhase.CLAIMING:
            self._claim_files()
        self._readiness.observe_disk()
        if self.session is not None:
            self._readiness.continue_probe(self.session.view, self._neighbor_links, self.session.stepper)
        self._report_changes()
        return self._outbox.take_actions()

    def may_serve_data(self, now: float) -> bool:
        """A member that has not heard a leader lately may have missed the revocation of a requester."""
        return self.session is None or self._revocations.has_lease(now)

    def find_readiness_problem(self, now: float) -> str | None:
        if self.view is None or not self._revocations.has_lease(now):
            return "it hears no leader"
        return self._report.refusal or self._report.get_disk_error()

    def check_invariants(self) -> None:
        stage = None if self.view is None else self.view.stage
        check_invariant((self.phase is WorkerPhase.IDLE) == (stage is None), "only a member has a stage")
        check_invariant((self.phase is WorkerPhase.MEMBER) == bool(self.session), "a member has a session")
        if self.session is not None:
            check_invariant(self.session.view is self.view, "the session has the newest view")
            self.session.check_invariants()

    def _leave_history(self, sender: str, request: DiscardWitness) -> None:
        """The terms and epochs of the other history's views mean nothing in this one."""
        if self._witnesses.request_discard(request, sender):
            self._outbox.log_event("history_left", is_state_abandoned=request.is_state_abandoned)
            split_image = self._split.stored_image
            self._end_session()
            self.view, self._split.stored_image = None, split_image
            if request.is_state_abandoned:
                self._checkpoint = self._split.stored_image = None

    def _handle_announcement(self, sender: str, announcement: AnnounceCoordinators) -> None:
        """The leader's set also replaces one with a higher version, which can be of an abandoned history."""
        if sender == self._leader or announcement.coordinator_set.version > self._coordinators.version:
            self._coordinators.adopt_set(announcement.coordinator_set)
        if announcement.is_heartbeat_requested:
            self._outbox.send(sender, self._create_heartbeat())

    def _handle_delta(self, sender: str, delta: ViewDelta) -> None:
        if (view := apply_delta(self.view, delta)) is not None:
            self._handle_view(sender, view)
        elif self.view is None or (delta.term, delta.base_sequence) > (self.view.term, self.view.sequence):
            self._has_missed_view = True

    def _handle_view(self, sender: str, view: View) -> None:
        old, outbox = self.view, self._outbox
        is_outdated = old is not None and (view.term, view.sequence) <= (old.term, old.sequence)
        if (
            old is not None
            and (view.term, view.sequence) == (old.term, old.sequence)
            and sender == self._leader
        ):
            self._revocations.handle_view(view, old)
        if is_outdated or self._witnesses.is_discarding:
            return
        self._leader = sender
        if view.incarnation != self.incarnation:
            self._send_heartbeat(is_broadcast=False)
            return
        self.view, self._has_missed_view = view, False
        self._revocations.handle_view(view, old)
        if old is None or view.revoked != old.revoked:
            outbox.add_action(actions.SetRevoked(view.revoked))
        peers = view.upstream + view.members + view.downstream
        if old is None or peers != old.upstream + old.members + old.downstream:
            for peer in peers:
                outbox.add_action(actions.SetAddress(peer.name, peer.address))
        if old is None or (view.role, view.stage) != (old.role, old.stage):
            outbox.log_event("role_changed", role=view.role.value, stage=view.stage, head=view.head)
        self._revisions.handle_view(view, self.session)
        if view.dial_targets != self._dials.targets:
            self._dials.set_targets(view.dial_targets)
            self._spare_disk.is_probe_requested = True
        if old is None or (view.stage, view.split_step) != (old.stage, old.split_step):
            self._change_stage(view.stage, view.split_step)
        elif self.session is not None:
            self.session.handle_view(view)
        self._split.handle_view(view)

    def _get_checkpoint(self) -> StoredStage | None:
        if self.session is None:
            return self._checkpoint
        stage = self.session.get_disk_stage()
        return None if stage is None else StoredStage(stage, self.session.get_base_version())

    def _end_session(self) -> None:
        """Delete no file, since only a view says which ones are obsolete."""
        self.phase, self._checkpoint = WorkerPhase.IDLE, self._get_checkpoint()
        if self.session is not None:
            self.session.close()
            self.session = None
            self._outbox.add_action(actions.StopExecutor.CLOSE)
        self._split.reset()
        self._outbox.cancel_tasks(Task)
        self._spare_disk.has_write_failed |= self._report.get_disk_error() is not None
        self._report.clear_write_errors(*FileKind)

    def _change_stage(self, stage: int | None, split_step: int) -> None:
        stored = select_stored_stage(self._get_checkpoint(), self._split.stored_image, split_step)
        self._end_session()
        self._checkpoint = stored if stored is not None and stage in (None, stored.stage) else None
        if stage is None:
            self._outbox.start_task(_DeleteIncompleteFiles(split_step))
        else:
            self.phase = WorkerPhase.CLAIMING

    def _claim_files(self) -> None:
        """List the directory once the previous session's last write has ended."""
        outbox, view = self._outbox, self.view
        is_disk_idle = not (outbox.get_running_task(Lane.DISK) or outbox.get_running_task(Lane.BULK_DISK))
        if is_disk_idle and outbox.now >= self._claim_time and view is not None and view.stage is not None:
            outbox.start_task(_ClaimFiles(view.stage, view.split_step))

    def _handle_task(self, event: TaskFinished) -> None:
        if isinstance(event.task, WriteWitness):
            self._witnesses.finish_write(event.task, event.result)
            self._spare_disk.has_write_failed |= isinstance(event.result, Exception)
            if event.task.waiting_coordinator is not None:
                self._outbox.send(event.task.waiting_coordinator, self._create_heartbeat())
        elif isinstance(event.task, WriteRevocations):
            self._revocations.finish_write(event.task, event.result)
        elif isinstance(event.task, WriteSplitImage):
            self._split.finish_write(event.task, event.result)
        elif isinstance(event.task, ProbeSpareDisk):
            self._spare_disk.finish_probe(event.result)
        elif isinstance(event.task, SyncProbeFile):
            self._readiness.finish_sync(event.result)
        elif isinstance(event.task, actions.InstallationTask):
            self._revisions.handle_task(event, self.session)
        elif self.session is not None:
            self.session.handle_task(event)
        elif isinstance(event.task, _ClaimFiles) and self.view is not None:
            if isinstance(event.result, Exception):
                self._report.record_write_error(FileKind.DIRECTORY, event.result)
                self._claim_time = self._outbox.now + TIMEOUTS.retry_s
                return
            self._report.clear_write_errors(FileKind.DIRECTORY)
            self._outbox.add_action(actions.OpenExecutor(event.task.stage))
            context = self._context = StageContext(
                self._outbox,
                self._report,
                self._manifest,
                self._config,
                event.task.stage,
                self._coordinators.names,
                revision=self.view.revision if self.view.split_step else None,
            )
            self._neighbor_links, self.is_last_stage = context.neighbor_links, context.is_last_stage
            self.phase, self.session = WorkerPhase.MEMBER, StageSession(context, self.view, event.result)

    def _handle_tick(self) -> None:
        self._witnesses.continue_discard()
        self._revocations.continue_write()
        if self.view is not None:
            self._revisions.handle_tick(self.view, self.session)
        if self.session is not None:
            self.session.handle_tick()
            self._dials.dial_learners(self.session.view)
        elif self.phase is WorkerPhase.IDLE:
            self._spare_disk.handle_tick()
        if self.phase is not WorkerPhase.IDLE or not self._spare_disk.is_probe_requested:
            self._dials.start_due_dials()  # So a spare that reaches a stage also has a working disk.
        interval_s = self._heartbeat_interval_s if self.view is None else TIMEOUTS.silence_s
        if is_broadcast := self._outbox.now - self._broadcast_time >= interval_s - TIMEOUTS.tick_s / 2:
            self._broadcast_time = self._outbox.now
        if is_broadcast or self.phase is not WorkerPhase.IDLE or self.drain_deadline is not None:
            heartbeat = self._create_heartbeat()
            if is_broadcast or self._is_heartbeat_due(heartbeat):
                self._periodic_heartbeat = (heartbeat, self._outbox.now)
                self._send_heartbeat(is_broadcast, heartbeat)
            else:
                self._skipped_tick_count += 1

    def _is_heartbeat_due(self, heartbeat: Heartbeat) -> bool:
        previous, sent_time = self._periodic_heartbeat
        is_idle = self.view is not None and not self.view.pending and heartbeat == previous
        interval_s = IDLE_HEARTBEAT_INTERVAL_S if is_idle else self._heartbeat_interval_s
        return self._outbox.now - sent_time >= interval_s - TIMEOUTS.tick_s / 2

    def _update_drain(self, reason: str, timeout_s: float | None) -> None:
        previous = self._drain_deadlines.pop(reason, math.inf)
        if timeout_s is not None:
            self._drain_deadlines[reason] = min(previous, self._outbox.now + timeout_s)
        if (deadline := min(self._drain_deadlines.values(), default=None)) != self.drain_deadline:
            self.drain_deadline = deadline
            event = "drain_withdrawn" if timeout_s is None else "drain_started"
            self._outbox.log_event(event, reason=reason, timeout_s=timeout_s)
            self._send_heartbeat(is_broadcast=True)

    def _report_changes(self) -> None:
        """Report at once what the leader may wait for, such as the view without a retiring member."""
        view, session = self.view, self.session
        if view is None:
            return
        version, failure = NO_VERSION, None
        if session is not None:
            failure = session.stepper.failure
            if view.role is Role.LEARNER and session.stepper.version >= view.retention_floor:
                version = session.get_durable_version()
        state = (
            view.term,
            view.epoch,
            view.role,
            len(view.members),
            version,
            failure,
            self._readiness.passed_probe,
            self._readiness.neighbors.answered_probe,
            self._readiness.neighbors.reached_holders,
            self._dials.results,
            self._has_missed_view,
            self._report.is_starved,
            self._split.staged_image,
        )
        if state != self._reported_state:
            self._reported_state = state
            self._send_heartbeat(is_broadcast=False)

    def _send_heartbeat(self, is_broadcast: bool, heartbeat: Heartbeat | None = None) -> None:
        heartbeat = replace(
            heartbeat or self._create_heartbeat(), skipped_tick_count=self._skipped_tick_count
        )
        self._skipped_tick_count = 0
        for name in dict.fromkeys([*(self._coordinators.names if is_broadcast else ()), self._leader]):
            if name is not None:
                self._outbox.send(name, heartbeat)

    def _create_heartbeat(self) -> Heartbeat:
        view, session, report, config = self.view, self.session, self._report, self._config
        deadline, checkpoint = self.drain_deadline, self._get_checkpoint()
        return Heartbeat(
            incarnation=self.incarnation,
            address=config.address,
            zone=config.zone,
            is_permanent=config.is_permanent,
            software_version=__version__,
            refusal=report.refusal,
            drain_remaining_s=None if deadline is None else max(0.0, deadline - self._outbox.now),
            is_drain_lasting=any(reason != actions.SIGNAL_REASON for reason in self._drain_deadlines),
            term=view.term if view else 0,
            view_sequence=view.sequence if view else 0,
            membership_version=view.membership_version if view else 0,
            epoch=view.epoch if view else 0,
            disk_stage=None if checkpoint is None else checkpoint.stage,
            disk_version=0 if checkpoint is None else checkpoint.version,
            split_image=self._split.stored_image,
            base_version=session.get_base_version() if session else NO_VERSION,
            durable_version=session.get_durable_version() if session else NO_VERSION,
            durable_digest=session.stepper.digest if session else b"",
            step_busy_s=session.stepper.last_busy_s if session else 0.0,
            progress=session.get_progress() if session else None,
            failure=session.stepper.failure if session else None,
            unavailable_step=session.find_unavailable_step() if session else 0,
            disk_error=report.get_disk_error(),
            last_corruption=report.last_corruption,
            is_waiting_for_input=session is not None and session.is_cut_off(),
            has_reached_neighbors=session is not None and session.has_reached_neighbors(),
            has_silent_source=session is not None and session.has_silent_source(),
            is_computing=self._outbox.get_running_task(Lane.COMPUTE) is not None,
            is_starved=report.is_starved,
            slow_step=session.stepper.watchdog.slow_step if session else 0,
            hung_step=session.stepper.watchdog.hung_step if session else 0,
            link_mbps=session.get_link_mbps() if session else None,
            step_compute_s=session.stepper.last_compute_s if session else 0.0,
            speed=session.estimate_speed() if session else None,
            transfer_s=session.get_transfer_s() if session else {},
            rollback=session.create_rollback_report() if session else None,
            counters=report.counters,
            hash_seed=int(get_process_hash_seed()),
            passed_probe=self._readiness.passed_probe,
            answered_probe=self._readiness.neighbors.answered_probe,
            reached_holders=self._readiness.neighbors.reached_holders,
            # The step record of a rollback has the whole state.
            is_disk_stalled=self._readiness.is_disk_stalled and not (view and view.rollback),
            revocation_tag=self._revocations.durable_list.tag,
            is_lease_requested=view is not None and self._revocations.is_renewal_due,
            proposal_result=self._split.failure or self._revisions.get_proposal_result(session),
            staged_image=self._split.staged_image,
            witness=self._witnesses.durable_witness,
            failed_witness_position=self._witnesses.failed_position,
            dial_results=self._dials.results,
            pending_witness_position=self._witnesses.pending_position,
            has_missed_view=self._has_missed_view,
            coordinator_set_version=self._coordinators.version,
            uptime_s=0.0 if view else max(0.0, self._outbox.now - self._start_time),
        )
