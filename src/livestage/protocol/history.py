"""The bodies of the API's routes about the past: events, and the training curve."""

from msgspec import Struct
from msgspec.structs import force_setattr

from livestage.protocol.health import Severity
from livestage.protocol.text import shorten_text

MAX_EVENTS_PER_RESPONSE = 1000
MAX_EVENT_MESSAGE_BYTES = 2000
"""Keeps the pages and the observation of one append within the size limit of a transaction."""


class Event(Struct, frozen=True):
    unix_time: float
    kind: str
    severity: Severity
    """`OK` marks the end of a problem."""
    message: str
    node: str | None = None
    stage: int | None = None
    number: int = 0
    """The position in the history, from 1."""

    def __post_init__(self) -> None:
        """Decoding also runs this, so a longer message that an earlier release stored is shortened too."""
        force_setattr(self, "message", shorten_text(self.message, MAX_EVENT_MESSAGE_BYTES))


class CurvePoint(Struct, frozen=True, kw_only=True):
    """Summarizes the consecutive steps from `step` on. Losses are `None` if none of them had a finite one."""

    step: int
    step_count: int
    unix_time: float
    last_unix_time: float
    max_interval_s: float
    """The longest time between two consecutive commits of these steps."""
    max_step_s: float | None = None
    """The longest time from a step's batch or predecessor to its commit, if this coordinator measured any."""
    loss_count: int
    mean_loss: float | None
    min_loss: float | None
    max_loss: float | None
