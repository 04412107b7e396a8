"""What the parts of a worker share while it is a member of one stage."""

import errno
from dataclasses import dataclass, field
from functools import cached_property

from livestage.protocol.environment import Environment, FileSystem
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import Peer, Role, View, WorkerCounters
from livestage.protocol.nodes import WorkerConfig


@dataclass
class WorkerReport:
    """The figures and problems of one incarnation, which heartbeats carry to the leader."""

    refusal: str | None
    step_count: int = 0
    compute_s: float = 0.0
    record_bytes: int = 0
    checkpoint_bytes: int = 0
    source_switch_count: int = 0
    rollback_count: int = 0
    corruption_count: int = 0
    last_corruption: str | None = None
    disk_errors: dict[str, str] = field(default_factory=dict)
    """The kind of file to the error of its last write."""

    def get_counters(self) -> WorkerCounters:
        return WorkerCounters(*[getattr(self, name) for name in WorkerCounters.__struct_fields__])

    def record_corruption(self, environment: Environment, detail: str) -> None:
        self.corruption_count += 1
        self.last_corruption = detail
        environment.log_event("corruption_detected", detail=detail)


@dataclass
class StageContext:
    environment: Environment
    file_system: FileSystem
    manifest: JobManifest
    config: WorkerConfig
    report: WorkerReport
    stage: int
    leader: str
    view: View

    @property
    def is_holder(self) -> bool:
        return self.view.role is Role.HOLDER

    @cached_property
    def is_first_stage(self) -> bool:
        return self.stage == 0

    @cached_property
    def is_last_stage(self) -> bool:
        return self.stage == self.manifest.config.stage_count - 1

    @cached_property
    def state_bytes(self) -> int:
        return self.manifest.stages[self.stage].state_bytes

    def get_other_members(self) -> list[Peer]:
        return [peer for peer in self.view.members if peer.is_live and peer.name != self.config.name]

    def report_corruption(self, detail: str) -> None:
        self.report.record_corruption(self.environment, f"stage {self.stage}: {detail}")

    def report_write_error(self, file_kind: str, error: Exception) -> None:
        """Report a failed write. Anything but `OSError` is a bug, and is raised again."""
        if not isinstance(error, OSError):
            raise error
        if file_kind not in self.report.disk_errors:
            self.environment.log_event("disk_write_failed", file_kind=file_kind, error=str(error))
        self.report.disk_errors[file_kind] = f"cannot write a {file_kind}: {error}"

    def is_damage(self, error: Exception) -> bool:
        """Return whether to give up a file that failed to read. The stage's only copy is worth a retry."""
        if not isinstance(error, OSError) or isinstance(error, FileNotFoundError):
            return True
        return error.errno == errno.EIO and any(peer.is_holder for peer in self.get_other_members())

    def report_read_error(self, error: Exception) -> None:
        """Report a damaged or unreadable file. Any other error is raised again."""
        if not isinstance(error, OSError | CorruptDataError):
            raise error
        self.report_corruption(str(error))
