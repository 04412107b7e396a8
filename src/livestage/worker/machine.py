"""A worker's dealings with the coordinators: views in, heartbeats out, and one session per stage.

A worker acts only on views that name its own incarnation, so a restarted process changes nothing on its
disk until the membership has voided the votes of the previous one.
"""

import math
from collections.abc import Callable
from functools import partial

from livestage.protocol.environment import Environment, FileSystem, Lane
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import (
    NO_VERSION,
    Announce,
    Heartbeat,
    Message,
    ReadRequest,
    ReadResponse,
    Role,
    StreamPayload,
    Subscribe,
    Unsubscribe,
    View,
)
from livestage.protocol.nodes import WorkerConfig
from livestage.protocol.replication import StoreWitness
from livestage.protocol.state import StageExecutor
from livestage.protocol.witness import Witness
from livestage.storage.witness_file import read_witness, write_witness
from livestage.storage.worker_disk import (
    StageFiles,
    claim_stage_files,
    delete_incomplete_files,
    open_worker_disk,
)
from livestage.worker.context import StageContext, WorkerReport
from livestage.worker.scope import Scope, ignore_result
from livestage.worker.session import StageSession

MEMBER_HEARTBEAT_INTERVAL_S = 0.2
SPARE_HEARTBEAT_INTERVAL_S = 1.0
_CLAIM_RETRY_DELAY_S = 1.0
_NEAR_HEAD_STEPS = 2


class Worker:
    def __init__(
        self,
        environment: Environment,
        file_system: FileSystem,
        manifest: JobManifest,
        config: WorkerConfig,
        create_executor: Callable[[int], StageExecutor],
        refusal: str | None = None,
    ) -> None:
        """`create_executor(stage)` must be quick. `refusal` says why this server cannot run the job."""
        self.incarnation = environment.random.getrandbits(62)
        self.view: View | None = None
        self.session: StageSession | None = None
        self.closed_session_count = 0
        self._environment = environment
        self._file_system = file_system
        self._manifest = manifest
        self._config = config
        self._create_executor = create_executor
        self._report = WorkerReport(refusal)
        self._leader: str | None = None
        self._scope: Scope | None = None
        self._disk_stage: int | None = None
        self._drain_deadline_s: float | None = None
        self._broadcast_s = -math.inf
        self._reported_state: object = None
        self._witness = self._received_witness = Witness()

    @property
    def is_released(self) -> bool:
        return self.view is not None and self.view.role is Role.RELEASED

    @property
    def should_exit(self) -> bool:
        """Whether a drain has ended. Its deadline wins even if no coordinator is reachable."""
        if self._drain_deadline_s is None:
            return False
        return self.is_released or self._environment.get_time() >= self._drain_deadline_s

    def start(self) -> None:
        """Raises `InvalidInputError` if the data directory belongs to another job or format version."""
        self._disk_stage, damage = open_worker_disk(self._file_system, self._manifest.job_id)
        self._witness = self._received_witness = read_witness(self._file_system)
        if damage is not None:
            self._report.record_corruption(self._environment, damage)
        for coordinator in self._config.coordinators:
            self._environment.set_address(coordinator.name, coordinator.address)
        self._handle_tick()

    def start_drain(self, timeout_s: float) -> None:
        deadline_s = self._environment.get_time() + timeout_s
        if self._drain_deadline_s is None or deadline_s < self._drain_deadline_s:
            self._drain_deadline_s = deadline_s
            self._environment.log_event("drain_started", timeout_s=timeout_s)
            self._send_heartbeat(is_broadcast=True)

    def handle_message(self, sender: str, message: Message) -> None:
        if isinstance(message, View):
            self._handle_view(sender, message)
        elif isinstance(message, StoreWitness):
            is_writing = self._received_witness > self._witness
            self._received_witness = max(self._received_witness, message.witness)
            if not is_writing:
                self._store_witness(sender)
        elif self.session is not None:
            self.session.handle_message(sender, message)
            if isinstance(message, Announce | Subscribe | Unsubscribe):
                return
            if isinstance(message, StreamPayload) and self.session.advance_running_step():
                return
        elif isinstance(message, ReadRequest):
            self._environment.send(sender, ReadResponse(message.request_id, None, memoryview(b"")))
        self._advance()

    def _store_witness(self, leader: str) -> None:
        witness = self._received_witness

        def report_witness(_: None) -> None:
            self._witness = witness
            self._environment.send(leader, self._create_heartbeat())
            self._store_witness(leader)

        def discard_witness(_: Exception) -> None:
            self._received_witness = self._witness  # The leader repeats it.

        if witness > self._witness:
            write_file = partial(write_witness, self._file_system, witness)
            self._environment.submit(Lane.DISK, write_file, report_witness, discard_witness)

    def _handle_view(self, sender: str, view: View) -> None:
        old = self.view
        if old is not None and (view.term, view.sequence) <= (old.term, old.sequence):
            return
        self._leader = sender
        if view.incarnation != self.incarnation:
            self._send_heartbeat(is_broadcast=False)
            return
        self.view = view
        if old is None or view.revoked != old.revoked:
            self._environment.set_revoked(view.revoked)
        peers = (*view.upstream, *view.members, *view.downstream)
        if old is None or peers != (*old.upstream, *old.members, *old.downstream):
            for peer in peers:
                self._environment.set_address(peer.name, peer.address)
        if old is None or (view.role, view.stage) != (old.role, old.stage):
            self._environment.log_event(
                "role_changed", role=view.role.value, stage=view.stage, head=view.head
            )
        stage = _get_member_stage(view)
        if stage != _get_member_stage(old):
            self._close_session()
            if stage is not None:
                self._open_session(stage)
        elif self.session is not None:
            self.session.context.leader = sender
            self.session.handle_view(view)
        if stage is None and (old is None or _get_member_stage(old) is not None):
            delete_files = partial(delete_incomplete_files, self._file_system)
            self._environment.submit(Lane.BULK_DISK, delete_files, ignore_result, ignore_result)

    def _close_session(self) -> None:
        if self.session is not None:
            self.session.close()
            self.closed_session_count += 1
        if self._scope is not None:
            self._scope.close()
        self.session = self._scope = None
        self._report.disk_errors.clear()

    def _open_session(self, stage: int) -> None:
        scope = self._scope = Scope(self._environment, self._handle_callback)
        if self._disk_stage != stage:
            self._disk_stage = None

        def claim_files(_: object = None) -> None:
            scope.submit(
                Lane.DISK, partial(claim_stage_files, self._file_system, stage), start_session, retry_claim
            )

        def retry_claim(error: Exception) -> None:
            self._report.disk_errors["directory"] = f"cannot use data_directory: {error}"
            scope.call_later(_CLAIM_RETRY_DELAY_S, claim_files)

        def start_session(files: StageFiles) -> None:
            self._report.disk_errors.clear()
            if self.view is not None and self._leader is not None:
                context = StageContext(
                    scope,
                    self._file_system,
                    self._manifest,
                    self._config,
                    self._report,
                    stage,
                    self._leader,
                    self.view,
                )
                self.session = StageSession(context, self._create_executor(stage), files)

        # The previous session's last write must end before the directory is listed.
        scope.submit(Lane.BULK_DISK, ignore_result, claim_files, retry_claim)

    def _handle_tick(self) -> None:
        now_s = self._environment.get_time()
        if self.session is not None:
            self.session.handle_tick()
            self._advance()
        is_broadcast = now_s >= self._broadcast_s or self.view is None
        if is_broadcast:
            self._broadcast_s = now_s + SPARE_HEARTBEAT_INTERVAL_S - MEMBER_HEARTBEAT_INTERVAL_S / 2
        if is_broadcast or self._scope is not None or self._drain_deadline_s is not None:
            self._send_heartbeat(is_broadcast)
        self._environment.call_later(MEMBER_HEARTBEAT_INTERVAL_S, self._handle_tick)

    def _handle_callback(self) -> None:
        if self.session is None or not self.session.advance_running_step():
            self._advance()

    def _advance(self) -> None:
        """Advance the session, and report at once what the leader may be waiting for."""
        view, session = self.view, self.session
        if view is None:
            return
        awaited_version, failure = NO_VERSION, None
        if session is not None:
            session.advance()
            failure = session.stepper.failure
            # Votes tell the leader a holder's version.
            if view.role is Role.LEARNER and session.stepper.version >= view.head - _NEAR_HEAD_STEPS:
                awaited_version = self._get_durable_version()
        state = (view.term, view.epoch, view.role, awaited_version, failure)
        if state != self._reported_state:
            self._reported_state = state
            self._send_heartbeat(is_broadcast=False)

    def _get_durable_version(self) -> int:
        return NO_VERSION if self.session is None else self.session.stepper.version

    def _send_heartbeat(self, is_broadcast: bool) -> None:
        heartbeat = self._create_heartbeat()
        for coordinator in self._config.coordinators:
            if is_broadcast or coordinator.name == self._leader:
                self._environment.send(coordinator.name, heartbeat)

    def _create_heartbeat(self) -> Heartbeat:
        view, session, report, config = self.view, self.session, self._report, self._config
        if session is not None:
            self._disk_stage = session.context.stage if session.checkpointer.versions else None
        deadline_s = self._drain_deadline_s
        peak_rate = 0.0 if session is None else session.reader.meter.peak_bytes_per_s
        return Heartbeat(
            incarnation=self.incarnation,
            address=config.address,
            zone=config.zone,
            is_permanent=config.is_permanent,
            refusal=report.refusal,
            drain_remaining_s=None
            if deadline_s is None
            else max(0.0, deadline_s - self._environment.get_time()),
            term=0 if view is None else view.term,
            view_sequence=0 if view is None else view.sequence,
            epoch=0 if view is None else view.epoch,
            disk_stage=self._disk_stage,
            base_version=NO_VERSION if session is None else session.get_base_version(),
            durable_version=self._get_durable_version(),
            durable_digest=b"" if session is None else session.stepper.digest,
            progress=None if session is None else session.get_progress(),
            failure=None if session is None else session.stepper.failure,
            disk_error=next(iter(report.disk_errors.values()), None),
            last_corruption=report.last_corruption,
            is_waiting_for_input=session is not None and session.is_waiting_for_input(),
            link_mbps=peak_rate * 8 / 1e6 or None,
            counters=report.get_counters(),
            witness=self._witness,
        )


def _get_member_stage(view: View | None) -> int | None:
    return view.stage if view is not None and view.role in (Role.LEARNER, Role.HOLDER) else None
