"""What every part of a worker's session is given: constants, the outbox and the report."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Protocol

from livestage.protocol.job import JobConfig, JobManifest, StageManifest
from livestage.protocol.nodes import WorkerConfig
from livestage.protocol.records import Revision, StepSpec
from livestage.protocol.revisions import apply_revision
from livestage.worker.actions import Outbox
from livestage.worker.report import Report
from livestage.worker.speed_meter import SpeedMeter


class NeighborLink(Protocol):
    def poll_stage(self) -> None: ...

    def has_answer_since(self, start_time: float) -> bool: ...

    def list_answering_holders(self, start_time: float) -> list[str]: ...


@dataclass
class StageContext:
    outbox: Outbox
    report: Report
    manifest: JobManifest
    """The initial one."""
    config: WorkerConfig
    """A reload replaces it."""
    stage: int
    coordinator_names: Sequence[str]
    neighbor_links: list[NeighborLink] = field(default_factory=list)
    """The session adds one for each adjacent stage, and readiness probes poll them."""
    speed_meter: SpeedMeter = field(default_factory=SpeedMeter)
    revision: Revision | None = None
    """One with the session's split."""
    _jobs: dict[Revision | None, JobConfig] = field(default_factory=dict)
    state_bytes: int = field(init=False)

    def __post_init__(self) -> None:
        self.state_bytes = self.stages[self.stage].state_bytes

    def update_state_bytes(self, revision: Revision | None) -> None:
        if sizes := apply_revision(self.manifest, revision).grown_state_sizes:
            self.state_bytes = sizes[self.stage]

    def get_job(self, revision: Revision | None) -> JobConfig:
        if revision not in self._jobs:
            self._jobs[revision] = apply_revision(self.manifest, revision).config
        return self._jobs[revision]

    @cached_property
    def stages(self) -> tuple[StageManifest, ...]:
        return apply_revision(self.manifest, self.revision).stages

    @cached_property
    def is_first_stage(self) -> bool:
        return self.stage == 0

    @cached_property
    def is_last_stage(self) -> bool:
        return self.stage == len(self.stages) - 1

    @property
    def spare_disk_bytes(self) -> float:
        """What `max_disk_mb` leaves beside two checkpoints."""
        return (self.config.max_disk_mb or float("inf")) * 1e6 - 2 * self.state_bytes

    def needs_batch(self, spec: StepSpec) -> bool:
        return (self.is_first_stage or self.is_last_stage) and not spec.is_skipped
