"""Validation: the messages between a client and one holder of each stage, and the stored result."""

import enum
from typing import Annotated

from msgspec import Meta, Struct

from livestage.protocol.api import Count, PositiveCount, Producer
from livestage.protocol.messages import NO_VERSION, BulkMessage
from livestage.protocol.records import StepSpec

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


class ValidationCall(enum.Enum):
    OPEN = "open"
    """Build the stage in a new process."""
    LOAD = "load"
    """Copy the weights of the pinned `version`."""
    BEGIN_BATCH = "begin_batch"
    """The payload is the batch that `spec` divides into microbatches."""
    FORWARD = "forward"
    """The payload is the previous stage's output for `microbatch`. The last stage returns `MetricSums`."""
    POLL = "poll"
    """Renew the session. The worker answers only if call `request_id` is not running."""
    CLOSE = "close"


class ValidationRequest(BulkMessage, frozen=True):
    request_id: int
    call: ValidationCall
    payload: memoryview
    stage: int = 0
    revision_number: int = 0
    version: int = NO_VERSION
    spec: StepSpec | None = None
    microbatch: int = 0


class ValidationOutcome(enum.Enum):
    SUCCESS = "success"
    BUSY = "busy"
    """Another client has the worker's only session."""
    INTERRUPTED = "interrupted"
    """Another attempt at the whole validation can succeed."""
    MODEL_ERROR = "model_error"


class ValidationResponse(BulkMessage, frozen=True):
    request_id: int
    outcome: ValidationOutcome
    error: str
    payload: memoryview
