"""A validation's metrics, and its stored result."""

import re
from typing import Annotated

from msgspec import Meta, Struct

from livestage.protocol.api import PRODUCER_PATTERN, Count, PositiveCount, Producer
from livestage.protocol.errors import InvalidInputError

MAX_METRIC_COUNT = 32
METRIC_NAME_PATTERN = r"[A-Za-z0-9][A-Za-z0-9._/@-]{0,63}"
LOSS_NAME = "loss"

MetricName = Annotated[str, Meta(pattern=rf"^{METRIC_NAME_PATTERN}\Z")]
MetricSums = dict[str, tuple[float, float]]
"""The numerator and the denominator of each metric, and of `LOSS_NAME`."""


class ValidationResult(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A value that is not finite is `None`."""

    name: Producer
    """Of the data set. Results with one name form a curve."""
    step: Count
    loss: float | None
    metrics: Annotated[dict[MetricName, float | None], Meta(max_length=MAX_METRIC_COUNT)]
    row_count: PositiveCount
    unix_time: Annotated[float, Meta(ge=0, le=1e11)]
    number: Count = 0
    """The position in the history, from 1, or 0 if the result is not stored."""


def check_curve_name(name: str) -> None:
    if not re.fullmatch(PRODUCER_PATTERN, name):
        raise InvalidInputError(f"name = {name!r}: expected a match of {PRODUCER_PATTERN}")
