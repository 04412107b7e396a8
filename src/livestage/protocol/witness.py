"""Evidence that a transaction took effect. Every node stores the newest, to expose a later rollback."""

from msgspec import Struct


class Position(Struct, frozen=True, array_like=True, order=True):
    """Identifies a leader's transaction, and the contents of the metadata store after it."""

    term: int = 0
    index: int = 0
    """Counts the transactions of the term that write."""
    incarnation: int = 0
    """The leader's. It distinguishes two histories that both have the term."""


class Witness(Struct, frozen=True, array_like=True, order=True):
    """A position that a majority of coordinators has had on disk."""

    position: Position = Position()
    head: int = 0
    tail: int = 0
    tag: bytes = b""
    """A keyed digest of the other fields, so that a worker cannot stop the job with a false position."""


def describe_witness(witness: Witness) -> str:
    position = witness.position
    return f"transaction {position.index} of term {position.term} (head {witness.head}, tail {witness.tail})"
