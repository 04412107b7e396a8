"""Why a coordinator refuses an operator's request. A malformed request gets `InvalidInputError`."""

from collections.abc import Callable
from typing import TypeAlias, TypeVar

from livestage.protocol.errors import LivestageError

T = TypeVar("T")
ResultCallback: TypeAlias = Callable[[T | LivestageError], None]
"""Called exactly once, with the result or the error, possibly before the request's method returns."""


class NotLeaderError(LivestageError):
    """Retry at `leader`, or at any other coordinator. A write may or may not have taken effect."""

    def __init__(self, leader: str | None) -> None:
        super().__init__(f"this coordinator is not the leader; the leader is {leader or 'unknown'}")
        self.leader = leader


class UnavailableError(LivestageError):
    """The request cannot be served now, and may be retried."""


class BackpressureError(LivestageError):
    """A queue is at its limit. Retry after steps have committed."""


class ConflictError(LivestageError):
    """The request contradicts the stored state, and a retry would be refused too."""


class SequenceConflictError(ConflictError):
    """The sequence number skips ahead, or was accepted before with a different batch."""

    def __init__(self, message: str, last_sequence: int) -> None:
        super().__init__(message)
        self.last_sequence = last_sequence
