"""The bodies of the API's routes about the past: events, and the training curve."""

from msgspec import Struct

from livestage.protocol.health import Severity

MAX_EVENTS_PER_RESPONSE = 1000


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


class CurvePoint(Struct, frozen=True, kw_only=True):
    """Summarizes the consecutive steps from `step` on. Losses are `None` if none of them had a finite one."""

    step: int
    step_count: int
    unix_time: float
    last_unix_time: float
    max_interval_s: float
    """The longest time between two consecutive commits of these steps."""
    loss_count: int
    mean_loss: float | None
    min_loss: float | None
    max_loss: float | None
