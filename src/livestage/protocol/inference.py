"""Forward passes on the fleet, for validations and predictions: the messages of a client and the holders.

The client has a *session* on each holder that it uses, and directs every batch from stage to stage. A holder
retains a batch's activations until the client no longer lists them, and the next holder fetches them.
The client compares the digests of several holders' inputs and outputs.
"""

import enum
from typing import Any

import msgspec
from msgspec import Struct

from livestage.protocol.digests import Buffer
from livestage.protocol.job import MatmulPrecision
from livestage.protocol.messages import NO_VERSION, BulkMessage
from livestage.protocol.records import StepSpec

TENSOR_EXTENSION_CODE = 1
"""The MessagePack extension whose data is a safetensors payload with the one tensor `TENSOR_NAME`."""
TENSOR_NAME = "value"


class ResultKind(enum.Enum):
    """What the last stage returns for each microbatch, as MessagePack."""

    METRICS = "metrics"
    """`MetricSums`."""
    OUTPUT = "output"
    FORECAST = "forecast"
    """The output, or the part of it that a `WindowModel`'s `get_forecast` selects."""


class InferenceOptions(Struct, frozen=True, array_like=True):
    result_kind: ResultKind = ResultKind.METRICS
    matmul_precision: MatmulPrecision = "float32"


class InferenceCall(enum.Enum):
    OPEN = "open"
    """Build the stage in a new process, with `options`."""
    LOAD = "load"
    """Copy the weights of the pinned `version`."""
    FORWARD = "forward"
    """Run the microbatches of `spec`. In the first and the last stage, the payload is the batch."""
    POLL = "poll"
    """Renew the session, and list its `active_ids`."""
    CLOSE = "close"


class ActivationSource(Struct, frozen=True, array_like=True):
    """A finished `FORWARD` call of the previous stage."""

    holder: str
    request_id: int


class InferenceRequest(BulkMessage, frozen=True):
    request_id: int
    """Increases with each request."""
    call: InferenceCall
    payload: memoryview
    needed_ids: tuple[int, ...] = ()
    """The holder discards the calls and the activations of all other earlier requests."""
    stage: int = 0
    revision_number: int = 0
    options: InferenceOptions = InferenceOptions()
    version: int = NO_VERSION
    spec: StepSpec | None = None
    source: ActivationSource | None = None


class InferenceOutcome(enum.Enum):
    SUCCESS = "success"
    BUSY = "busy"
    """Another client has the worker's only session."""
    INTERRUPTED = "interrupted"
    """The session is unusable, and another holder or another attempt can succeed."""
    MODEL_ERROR = "model_error"


class InferenceResponse(BulkMessage, frozen=True):
    request_id: int
    outcome: InferenceOutcome
    error: str
    payload: memoryview
    """The last stage's results, as `join_payloads` returns them, or the digest of another's activations."""
    active_ids: tuple[int, ...] = ()
    """The calls that are running, or that have their inputs and are queued."""
    input_digest: bytes = b""
    """Of the activations that a `FORWARD` call received."""


class ActivationRequest(BulkMessage, frozen=True):
    """To a holder of the previous stage. It does not answer if it lacks the activations."""

    client: str
    request_id: int
    source_request_id: int


class ActivationResponse(BulkMessage, frozen=True):
    client: str
    request_id: int
    payload: memoryview


def join_payloads(payloads: list[Buffer]) -> bytes:
    """Return one payload for all microbatches of a batch."""
    return msgspec.msgpack.encode(payloads)


def split_payloads(payload: Buffer) -> list[memoryview]:
    return msgspec.msgpack.decode(payload, type=list[memoryview])


def decode_output(payload: Buffer) -> Any:
    """Return a result of kind `OUTPUT` or `FORECAST`, with a NumPy array for each tensor."""
    import safetensors.numpy

    return msgspec.msgpack.decode(
        payload, ext_hook=lambda _, data: safetensors.numpy.load(bytes(data))[TENSOR_NAME]
    )
