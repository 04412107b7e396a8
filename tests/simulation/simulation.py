"""A cluster with its workload and all checkers, and the progress checks that end a run."""

import contextlib
from collections.abc import Callable, Iterator

from livestage.protocol.records import CommitRecord, ControlKind, ControlRecord
from livestage.protocol.status import HaltReason
from tests.simulation.checkers import BatchChecker, ControlChecker, CopyChecker, LogChecker
from tests.simulation.clients import ApiClient, Producer
from tests.simulation.cluster import Cluster
from tests.simulation.commands import CommandChecker, Operator
from tests.simulation.degradations import DegradationInjector
from tests.simulation.executor import RAISING_BATCH
from tests.simulation.exports import ExportClient
from tests.simulation.node import Node
from tests.simulation.revisions import Updater
from tests.simulation.scheduler import Violation
from tests.simulation.settings import Settings, scale_down_limits

RESUME_LIMIT_S = 30.0
STALL_LIMIT_S = 5.0
"""The two bounds of P4."""
CONVERGENCE_LIMIT_S = 120.0
DRAIN_NOTICE_S = 60.0
_OPERATOR_INTERVAL_S = 1.0


class Simulation:
    def __init__(self, seed: int, settings: Settings, trace: Callable[[str], None] | None = None) -> None:
        self.cluster = cluster = Cluster(seed, settings, trace)
        self.scheduler = cluster.scheduler
        self.history = cluster.history
        self.random = cluster.create_generator("scenario")
        self.faults = DegradationInjector(cluster)
        self.api = ApiClient(cluster, cluster.create_generator("operator"))
        self.batches = BatchChecker(cluster)
        self.log = LogChecker(cluster, self.batches)
        self.copies = CopyChecker(cluster)
        self.controls = ControlChecker(cluster)
        self.commands = CommandChecker(cluster, self.controls.failed_steps)
        self.operator = Operator(cluster, "commands", self.commands)
        self.producers = [
            Producer(cluster, f"p{index}", self.batches.record_submission, self.batches.check_acknowledgement)
            for index in range(settings.producer_count)
        ]
        self.durations: dict[str, float] = {}
        """The longest measured duration of each kind."""
        self.service_times_s: list[float] = []
        self.exports: list[ExportClient] = []
        self.updater: Updater | None = None
        self.is_paused = False
        self.is_control_pending = False
        self.history.commit_listeners.append(self._record_service_time)
        self._last_commit_s = 0.0

    @property
    def settings(self) -> Settings:
        return self.cluster.settings

    def start(self) -> None:
        self.cluster.start_stopped_nodes()
        for producer in self.producers:
            producer.submit_next_batch()
        self._skip_raising_batch()

    def warm_up(self) -> None:
        """Start, and wait until every stage has its holders and steps commit."""
        self.start()
        self.require_progress("start")
        self.require_full_stages()

    def wait_until(self, condition: Callable[[], object], timeout_s: float, kind: str, expected: str) -> None:
        if not self.scheduler.run_until(condition, timeout_s):
            status = self.cluster.get_status()
            summary = status.summary if status else "no leader"
            raise Violation(
                kind, f"{expected}: not within {timeout_s:g} s; head {self.history.head}; {summary}"
            )

    def require_progress(self, cause: str) -> None:
        """P4. A commit that was already on its way does not count, so wait for the third."""
        start_s, head = self.scheduler.now, self.history.head
        self.wait_until(lambda: self.history.head > head, RESUME_LIMIT_S, "P4", f"a commit after {cause}")
        for step in (head + 2, head + 3):
            self.record_duration(f"resume_after_{cause}_s", self._last_commit_s - start_s)
            start_s = self._last_commit_s
            expected = f"another commit after {cause}"
            self.wait_until(lambda step=step: self.history.head >= step, RESUME_LIMIT_S, "P4", expected)

    def require_full_stages(self) -> None:
        """Every stage regains its target number of running holders."""
        cluster, stage_count = self.cluster, self.settings.shape.stage_count

        def is_full() -> bool:
            running_count = sum(node.process is not None for node in cluster.workers)
            target = min(self.settings.holders_per_stage, running_count // stage_count)
            return all(len(self.get_running_holders(stage)) >= target for stage in range(stage_count))

        start_s = self.scheduler.now
        self.wait_until(is_full, self._get_transfer_limit(), "redundancy", "all holders in place")
        self.record_duration("full_redundancy_s", self.scheduler.now - start_s)

    def start_export(self) -> ExportClient:
        self.exports.append(ExportClient(self.cluster))
        return self.exports[-1]

    def wait_for_exports(self) -> None:
        self.wait_until(
            lambda: not any(client.node.process for client in self.exports),
            self._get_transfer_limit(),
            "export",
            "the end of every export",
        )

    def require_export(self) -> None:
        """An export from a healthy cluster succeeds."""
        self.wait_for_exports()
        client = self.start_export()
        self.wait_until(lambda: client.is_ended, CONVERGENCE_LIMIT_S, "export", "the end of an export")
        if client.exporter.error is not None:
            raise Violation("export", f"an export failed: {client.exporter.error!r}")

    def heal(self) -> None:
        """End all faults, and undo the operator's commands."""
        self.faults.heal()
        if self.updater is not None:
            self.updater.is_stopped = True
        self.operator.set_fault_probability(0.0)
        for producer in self.producers:
            producer.api.loss_probability = 0.0
        self.wait_until(lambda: not self.is_control_pending, RESUME_LIMIT_S, "P4", "an answer to a command")
        if self.is_paused:
            self.apply_control(ControlKind.RESUME)

    def finish(self) -> None:
        """P6 and P2: every submitted batch commits, and every coordinator ends with the whole log."""
        for producer in self.producers:
            producer.is_stopped = True
        self.wait_until(
            lambda: self.history.head == len(self.batches.payloads),
            CONVERGENCE_LIMIT_S,
            "P6",
            "a commit of every batch",
        )
        self.wait_for_exports()
        if not self.scheduler.run_until(lambda: not self.log.find_incomplete_log(), CONVERGENCE_LIMIT_S, 0.5):
            raise Violation("P2", self.log.find_incomplete_log())

    def get_running_holders(self, stage: int) -> list[Node]:
        """Return the stage's holders whose registered incarnation is the one that runs."""
        return [
            node
            for node in self.cluster.get_holders(stage)
            if node.process
            and node.process.machine.incarnation == self.history.get_holder(node.name, stage)[0]
        ]

    def apply_control(self, kind: ControlKind, value: float | None = None) -> None:
        def finish_control(result: ControlRecord | Exception) -> None:
            self.is_control_pending = False
            if isinstance(result, ControlRecord):
                self.controls.record_acknowledgement(result)

        if not self.is_control_pending:
            self.scheduler.log_event("operator", f"simulator.control_{kind.value}", value=value)
            self.is_control_pending = True
            if kind in (ControlKind.PAUSE, ControlKind.RESUME):
                self.is_paused = kind is ControlKind.PAUSE
            self.operator.apply_control(kind, value, finish_control)

    def record_duration(self, name: str, duration_s: float) -> None:
        self.durations[name] = max(duration_s, self.durations.get(name, 0.0))

    def _get_transfer_limit(self) -> float:
        """Exports share the links of their sources with each other, and with copies that are not urgent."""
        running_count = sum(client.node.process is not None for client in self.exports)
        return CONVERGENCE_LIMIT_S + running_count * self.settings.max_copy_wire_s

    def _record_service_time(self, record: CommitRecord) -> None:
        due_s = self.batches.submit_times[record.batch.producer, record.batch.sequence]
        self.service_times_s.append(self.scheduler.now - max(due_s, self._last_commit_s))
        self._last_commit_s = self.scheduler.now

    def _skip_raising_batch(self) -> None:
        """Do what an operator does when the status reports an exception in model code."""
        step = self.history.head + 1
        if step in self.history.batches and self.batches.get_payload(step).startswith(RAISING_BATCH):
            status = self.cluster.get_status()
            if status and status.halt and status.halt.reason is HaltReason.MODEL_ERROR:
                self.apply_control(ControlKind.SKIP_STEP, step)
        self.scheduler.call_later(_OPERATOR_INTERVAL_S, self._skip_raising_batch)


@contextlib.contextmanager
def create_simulation(
    seed: int = 0, settings: Settings | None = None, trace: Callable[[str], None] | None = None
) -> Iterator[Simulation]:
    settings = settings or Settings()
    with scale_down_limits(settings):
        yield Simulation(seed, settings, trace)
