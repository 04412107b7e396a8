"""Why a coordinator refuses an operator's request. A malformed request gets `InvalidInputError`."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeAlias, TypeVar

from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.inheritance import InheritedProducer
from livestage.protocol.records import BatchRecord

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


class ForbiddenError(LivestageError):
    """The stored state reserves the request's target for another certificate."""


class ConflictError(LivestageError):
    """The request contradicts the stored state, and a retry would be refused too."""


class SequenceConflictError(ConflictError):
    """The sequence number skips ahead, or was accepted before with a different batch."""

    def __init__(self, message: str, last_sequence: int) -> None:
        super().__init__(message)
        self.last_sequence = last_sequence


class TrimmedStepError(InvalidInputError):
    """The search for a batch has reached the start of a trimmed log."""


@dataclass(eq=False)
class TrimmedBatchError(InvalidInputError):
    """A repeated batch's step is trimmed. The fields are what a search of the batch index needs."""

    sequence: int
    batch_digest: bytes
    later_batch: BatchRecord
    """The producer's first uncommitted batch, or else its last one, which has step 0 if it is inherited."""
    last_sequence: int
    inherited: InheritedProducer

    def __str__(self) -> str:
        return (
            f"sequence {self.sequence} of producer {self.later_batch.producer!r} was accepted, but its step "
            "is trimmed from the log and not in the leader's batch index, so the batch was not compared. "
            f"Continue with sequence {self.last_sequence + 1}"
        )
