"""Which snapshots can start a replay, and what an export needs to know of the cluster."""

from collections.abc import Iterable

from msgspec import Struct

from livestage.protocol.job import JobManifest
from livestage.protocol.nodes import TlsConfig


class ExportSources(Struct, frozen=True):
    head: int
    members: list[list[str]]
    """By stage, with those last that stay and that commits need least."""
    addresses: dict[str, str]
    is_throttled: bool = False
    summary: str = ""
    """Of the job's status, for an error message."""


class ExportTask(Struct, frozen=True):
    """The first line of JSON that a coordinator sends to its export process."""

    tls: TlsConfig
    manifest: JobManifest
    output: str


class SourcesQuery(Struct, frozen=True, tag=True):
    """The coordinator answers with `ExportSources`."""


class DigestsQuery(Struct, frozen=True, tag=True):
    """The coordinator answers with the step's state digests, or with null if it has no record yet."""

    step: int


class ExportResult(Struct, frozen=True, tag=True):
    step: int = 0
    error: str | None = None


def find_discarding_rollback(step: int, rollbacks: Iterable[tuple[int, int]]) -> int | None:
    """Return the step of a rollback that a replay from `step` cannot pass, since it restores an earlier one.

    `rollbacks` has each rollback's restored version, and its own step.
    """
    return next((own_step for version, own_step in rollbacks if version < step < own_step), None)
