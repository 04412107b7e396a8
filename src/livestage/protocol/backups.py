"""What a job stores of its backups, and the API bodies of a backup and of a restore."""

from typing import Annotated

from msgspec import Meta, Struct

from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.witness import Position, Witness

MAX_STATE_BYTES = 64 << 20
"""Of the metadata store's values, with 4,096 producers' cursors."""
DEFAULT_MAX_AGE_S = 2 * 86400.0
"""Suits a daily timer."""
MIN_MAX_AGE_S = 60.0
OVERDUE_FACTOR = 3
SNAPSHOT_BYTES_PER_S = 10e6


class BackupRecord(Struct, frozen=True, forbid_unknown_fields=True):
    """The newest verified backup."""

    position: Position
    """The transaction after which the backup read the metadata store."""
    step: Annotated[int, Meta(ge=0)]
    unix_s: float
    """The leader's clock at that time."""
    interval_s: Annotated[float, Meta(gt=0)] | None = None
    """That of `backup --every`."""

    def compute_due_time(self, state_bytes: int) -> float:
        """Return when the next backup is overdue. It may have to copy a snapshot."""
        max_age_s = DEFAULT_MAX_AGE_S if self.interval_s is None else OVERDUE_FACTOR * self.interval_s
        return self.unix_s + max(MIN_MAX_AGE_S, max_age_s) + state_bytes / SNAPSHOT_BYTES_PER_S


class StoreState(Struct, frozen=True):
    """The metadata store's values after a transaction that has taken effect."""

    values: dict[str, bytes]
    unix_s: float


class RestoreReport(Struct, frozen=True, kw_only=True):
    """What one coordinator has, and has heard, in comparison with a backup."""

    job_id: str
    problem: str | None
    """Names a node with data that the backup lacks."""
    is_ready: bool
    """It has read the metadata store, without which `problem` is incomplete."""
    is_empty: bool
    """Its job has no batch."""
    tail: int
    has_log: bool
    """Its log reaches the backup's last step."""
    term: int
    workers: tuple[str, ...]
    """Those whose witnesses it has compared."""
    empty_witnesses: tuple[Witness, ...]
    """Of jobs without a batch, which a fleet starts on empty disks."""
    coordinator_set: CoordinatorSet
    fleet_coordinators: tuple[str, ...]
    """Those of its configuration, unless its job has changed its coordinators and so knows them."""
    joined_keys: dict[str, str]
    revoked: tuple[str, ...]
    """Those of its job's settings, as `joined_keys`, and those that workers have from the backup's job."""


class RestoreRequest(Struct, frozen=True):
    values: dict[str, bytes]
    paths: tuple[str, ...] = ()
    """The uploaded files to install."""
