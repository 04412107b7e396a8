"""Evidence that a transaction took effect. Every node stores the newest, to expose a later rollback."""

from msgspec import Struct


class Position(Struct, frozen=True, array_like=True, order=True):
    """Identifies a leader's transaction, and the contents of the metadata store after it."""

    term: int = 0
    index: int = 0
    """Counts the transactions of the term that write."""
    incarnation: int = 0
    """The leader's. It distinguishes two histories that both have the term."""


UNRECORDED_POSITION = Position(term=-1)
"""Stands for a field that an older format lacks."""


class Witness(Struct, frozen=True, array_like=True, order=True):
    """A position that a majority of coordinators has had on disk."""

    position: Position = Position()
    head: int = 0
    tail: int = 0
    tag: bytes = b""
    """A keyed digest of the other fields, so that a worker cannot stop the job with a false position."""
    recorded_acknowledgement: Position = UNRECORDED_POSITION

    @property
    def acknowledged_position(self) -> Position:
        """The last transaction up to `position` that stored a batch, a commit or a command."""
        is_recorded = self.recorded_acknowledgement != UNRECORDED_POSITION
        return self.recorded_acknowledgement if is_recorded else self.position

    def get_rank(self) -> tuple[Position, Position]:
        """Return a key that rises along a history. Of two histories, only the lower may yield."""
        return self.acknowledged_position, self.position


NO_WITNESS = Witness()


class HistorySummary(Struct, frozen=True, kw_only=True):
    """What one coordinator's copy of the store has."""

    coordinator: str
    position: Position
    head: int
    tail: int
    worker_count: int
    """How many workers it hears."""
    has_enough_workers: bool
    """They suffice for two holders of each stage."""
    is_blocked: bool
    """It lacks a transaction that a node has witnessed, and so may not lead."""
    has_conflict: bool
    """It is blocked, or hears a worker of another history."""
    problem: str | None
    is_behind_log: bool = False
    """A restored log ends after `head`, so `history choose` is refused."""


def describe_witness(witness: Witness) -> str:
    position = witness.position
    return f"transaction {position.index} of term {position.term} (head {witness.head}, tail {witness.tail})"
