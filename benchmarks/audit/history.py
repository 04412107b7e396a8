"""What the audit records during a run, and what it reads from the fleet afterwards. Times are Unix times."""

import math
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

T = TypeVar("T")
Violations = Iterator[str]

FORMAT_VERSION = 4
HISTORY_FILE = "history.json"
EVIDENCE_FILE = "evidence.json"


class Operation(Struct):
    """One client call. With an `error` of `UnavailableError`, it may or may not have applied."""

    kind: str
    request: dict[str, Any]
    start_time: float
    end_time: float = 0.0
    result: Any = None
    error: str | None = None
    error_message: str = ""


class Fault(Struct):
    kind: str
    nodes: list[str]
    start_time: float
    end_time: float = 0.0
    detail: str = ""


class ProgressWindow(Struct):
    """An interval in which commits are at most `max_stall_s` apart."""

    name: str
    max_stall_s: float
    start_time: float
    end_time: float


class StageLoss(Struct):
    """An interval in which no member of `stage` runs with its own disk."""

    stage: int
    start_time: float
    end_time: float


class DiskCensus(Struct):
    """The workers whose files rebuild each stage's version `step`, read after all workers were killed."""

    step: int
    workers_by_stage: list[list[str]]


class Removal(Struct):
    """A node destroyed as soon as `command` allowed it, and the nodes whose files had `step` then."""

    node: str
    command: str
    step: int
    remaining_copies: list[str]


class FaultyBatch(Struct):
    """A batch on which the model code of `stage` raises, hangs or kills its process."""

    kind: str
    stage: int
    step: int


class History(Struct):
    seed: int
    operations: list[Operation] = []
    faults: list[Fault] = []
    windows: list[ProgressWindow] = []
    stage_losses: list[StageLoss] = []
    censuses: list[DiskCensus] = []
    removals: list[Removal] = []
    faulty_batches: list[FaultyBatch] = []
    store_digests: list[dict[str, str]] = []
    """After each recovery, the digest of each etcd member's contents at one revision."""
    failures: list[str] = []
    """Unexpected process exits, exceptions in clients, and recoveries that timed out."""
    format_version: int = FORMAT_VERSION

    def list_operations(self, kind: str) -> list[Operation]:
        return [operation for operation in self.operations if operation.kind == kind]

    def list_successes(self, kind: str) -> list[Operation]:
        return [operation for operation in self.list_operations(kind) if operation.error is None]


class LoggedStep(Struct):
    step: int
    producer: str
    sequence: int
    batch_digest: str
    """Computed by the audit from the logged bytes."""
    previous_hash: str
    record_hash: str
    voters: list[list[str]]
    state_digests: list[str]
    learning_rate_scale: float
    is_skipped: bool
    controls: list[tuple[str, float | None]]
    """The kind and value of each command that takes effect at this step, in the order applied."""
    plan: dict[str, Any]
    sum_digests: list[str]
    """By stage. Empty in an unsharded step."""
    revision: int
    restored_version: int | None


class GradientComparison(Struct):
    """A sharded step's loss and decoded gradient, relative to those of an unsharded float32 step."""

    step: int
    stage: int
    loss_ratio: float
    projection: float
    """The gradient's component along the expected one, in units of that."""
    relative_error: float


class Evidence(Struct):
    genesis_hash: str
    job_plans: dict[int, dict[str, Any]]
    """By revision."""
    initial_digests: list[str]
    log: list[LoggedStep]
    coordinator_hashes: dict[str, list[str]]
    replayed_digests: list[list[str]]
    """Each step's state digests from the audit's own replay loop."""
    snapshot_differences: dict[str, list[str]]
    """For each snapshot file, what differs from the audit's replay at the step that its export returned."""
    replayed_sum_digests: list[list[str]] = []
    gradient_comparisons: list[GradientComparison] = []
    unchanged_steps: list[int] = []
    """The steps of the replay that changed no parameter."""
    non_finite_steps: list[int] = []
    """The steps of the replay whose loss or gradient norm was not finite."""
    revised_jobs: dict[int, dict[str, Any]] = {}
    """The job of each revision in the log, from 1."""
    learning_rates: list[tuple[int, float, float]] = []
    """A step, the unscaled rate of a stage's optimizer in the replay, and the rate from the job's options."""
    format_version: int = FORMAT_VERSION


def get_commit_times(history: History) -> dict[int, float]:
    """Return when a client first saw each step."""
    times: dict[int, float] = {}
    for read in history.list_successes("commits"):
        for commit in read.result:
            times[commit["step"]] = min(read.end_time, times.get(commit["step"], math.inf))
    return times


def save_json(path: Path, value: object) -> None:
    path.write_bytes(msgspec.json.encode(value))


def load_json(path: Path, value_type: type[T]) -> T:
    return msgspec.json.decode(path.read_bytes(), type=value_type)
