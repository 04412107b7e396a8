"""The calls of `StageExecutor` as messages. Each `Request` gets one `Reply`."""

from typing import Literal

from msgspec import Struct

from livestage.protocol.errors import CorruptDataError, InvariantError
from livestage.protocol.executors import OutdatedWeightsError, TemplateRefusalError
from livestage.protocol.records import Reduction
from livestage.protocol.releases import ReleaseSpec
from livestage.protocol.state import StateDescriptor

Method = Literal[
    "ping",
    "prepare",
    "prepare_inference",
    "initialize",
    "load",
    "try_update",
    "begin_step",
    "forward",
    "backward",
    "finish_backward",
    "begin_shard",
    "compute_piece",
    "sum_pieces",
    "load_sum",
    "apply",
    "abort_step",
]

PING = b"ping"
"""A packet on the control socket, which the template sends back."""

PRESERVED_ERRORS = {
    error_type.__name__: error_type
    for error_type in (InvariantError, CorruptDataError, TemplateRefusalError, OutdatedWeightsError)
}
"""The exceptions that keep their type in the worker, because the model is not their cause."""


class ImageReference(Struct, frozen=True, array_like=True):
    """An image whose memory file accompanies the message."""

    image_id: int
    descriptor: StateDescriptor
    is_pooled: bool = True
    """Whether the executor may reuse the memory after the image's release."""


class Request(Struct, frozen=True, array_like=True):
    method: Method
    request_id: int
    """Also the id of the image that this request or its reply introduces."""
    released_image_ids: list[int]
    """The images that the worker no longer references."""
    external_image_count: int
    """The worker's images outside this executor's pool."""
    core_count: int
    index: int = 0
    spec: ReleaseSpec | None = None
    total: Reduction | None = None
    image: ImageReference | None = None
    piece_sizes: tuple[int, ...] = ()
    """Of the parts of the payload. Only `sum_pieces` has several."""
    step: int = 0
    shard: int | None = None
    """The arguments of a `select_shard` that precedes the call, unless `step` is 0."""
    has_idle_priority: bool = False
    """The executor lowers its priority before the call, and cannot raise it again."""


class Failure(Struct, frozen=True, array_like=True):
    type_name: str
    """A key of `PRESERVED_ERRORS`, or empty."""
    traceback: str


class Reply(Struct, frozen=True, array_like=True):
    reduction: Reduction | None = None
    image: ImageReference | None = None
    """The executor's current image, if the call created one."""
    failure: Failure | None = None
    start_time: float = 0.0
    end_time: float = 0.0
    """With `start_time`, when the executor ran the call, on the monotonic clock."""
    is_preempted: bool = False
    """The call did not run."""
    pid: int = 0
    """The executor's."""
