"""What clients observed, what was injected and what disks held: the input of the history checker.

Times are seconds from time 0 on one observer's clock. Any harness can write this as `history.json`.
"""

import math
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.status import CommitSummary, Halt, JobState, StageStatus
from livestage.testbed.disks import DiskMode

HISTORY_FORMAT_VERSION = 1
HISTORY_FILE = "history.json"
WARMUP_STEP_COUNT = 10
"""The last steps before time 0, whose median service time is the baseline."""


class Submission(Struct, kw_only=True):
    producer: str
    sequence: int
    batch_digest: str | None = None
    """BLAKE3 in hex. `None` for a batch that was due, and never sent because an earlier one got no answer."""
    due_s: float
    step: int | None = None
    """From the acknowledgement, if one arrived."""


class ObservedCommit(Struct, kw_only=True):
    observed_s: float
    summary: CommitSummary


class StatusSample(Struct, kw_only=True):
    """Valid until the next sample."""

    time_s: float
    state: JobState
    halt: Halt | None
    leader: str
    term: int
    stages: tuple[StageStatus, ...]


class Fault(Struct, kw_only=True):
    """An unplanned event on one node. A drain that ends with a release is not a fault."""

    node: str
    kind: Literal["crash", "unreachable", "impaired", "slow"]
    """An impaired node runs, but lacks a link or a resource. A slow one only has less CPU or bandwidth."""
    start_s: float
    end_s: float | None = None
    """For a crash, the restart."""
    disk: DiskMode = "keep"
    """What a crashed node restarted with."""

    def get_end_s(self) -> float:
        return math.inf if self.end_s is None else self.end_s


class Export(Struct, kw_only=True):
    path: str
    """Relative to the history file."""
    requested_s: float
    ended_s: float | None = None
    step: int | None = None
    error: str | None = None


class Recovery(Struct, kw_only=True):
    """A run of `livestage recover`, from whose start a lost stage can have a copy again."""

    stage: int
    start_s: float


class StoredCheckpoint(Struct, frozen=True):
    stage: int
    version: int
    state_digest: str
    """Computed from the stored state, and not copied from a header."""


class StoredRecord(Struct, frozen=True):
    stage: int
    step: int
    forward_digest: str
    backward_digest: str
    """Stream digests, computed from the stored payloads."""


class WorkerDisk(Struct, kw_only=True):
    """The intact contents of a stopped worker's data directory."""

    node: str
    time_s: float
    checkpoints: list[StoredCheckpoint]
    records: list[StoredRecord]


class StoredMembership(Struct, kw_only=True):
    """From a stopped coordinator's copy of the metadata store."""

    version: int
    stages: dict[str, int]
    """By name, the stage of each holder and learner."""


class History(Struct, kw_only=True):
    format_version: int = HISTORY_FORMAT_VERSION
    coordinators: list[str]
    warmup_step_count: int
    end_s: float = 0.0
    """When waiting for commits ended."""
    final_tail: int | None = None
    """The last step with an acknowledged batch, according to the leader after `end_s`."""
    submissions: list[Submission] = []
    commits: list[ObservedCommit] = []
    samples: list[StatusSample] = []
    faults: list[Fault] = []
    recoveries: list[Recovery] = []
    exports: list[Export] = []
    final_export: Export | None = None
    crash_disks: list[WorkerDisk] = []
    """Each as a crash left it."""
    final_disks: list[WorkerDisk] = []
    """Of all workers, after they were killed."""
    coordinator_logs: dict[str, dict[int, str]] = {}
    """The record hash of each readable step on each coordinator's disk."""
    final_memberships: list[StoredMembership] = []
    """Workers can change stages between the last sample and the time of `final_disks`."""


def save_history(directory: Path, history: History) -> None:
    (directory / HISTORY_FILE).write_bytes(msgspec.json.encode(history))


def load_history(directory: Path) -> History:
    path = directory / HISTORY_FILE
    try:
        history = msgspec.json.decode(path.read_bytes(), type=History)
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from error
    if history.format_version != HISTORY_FORMAT_VERSION:
        raise InvalidInputError(
            f"{path}: format_version = {history.format_version}: expected {HISTORY_FORMAT_VERSION}"
        )
    return history
