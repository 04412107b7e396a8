"""The wire format: an 8-byte header, a MessagePack envelope, and a raw payload.

The header has the sizes of the envelope and of the payload, as little-endian 32-bit integers. The payload
is the message's `payload` field. It stays outside the envelope so that neither side copies it. The first
frame in each direction is a `Hello`.
"""

import enum
import mmap
import struct
from collections.abc import Iterator
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta, Struct

from livestage.protocol import inference, messages, replication, trace
from livestage.protocol.config_files import format_value, split_validation_error
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.messages import BulkMessage, Message
from livestage.transport.message_bounds import BoundedDecoder

MAX_ENVELOPE_BYTES = 32 << 20
MAX_PAYLOAD_BYTES = 1 << 30
TLS_RECORD_BYTES = 16 << 10

_HEADER = struct.Struct("<II")
_MAX_HEAP_BUFFER_BYTES = 16 << 20
_MAX_DIAGNOSED_ENVELOPE_BYTES = 1 << 20
_EMPTY = memoryview(b"")
_DECODE_ERRORS = (msgspec.DecodeError, ValueError, OverflowError, RecursionError, TypeError)


class Channel(enum.Enum):
    LIVE = "live"
    BULK = "bulk"


class Hello(Struct, frozen=True, kw_only=True):
    """Encoded as a map, so that any two protocol versions can read each other's version."""

    protocol_version: int
    job_id: str = ""
    channel: Channel = Channel.LIVE
    session: Annotated[str, Meta(pattern=r"^[0-9a-f]{0,32}\Z")] = ""
    """Random for each process. It distinguishes clients that share one operator certificate."""
    connection_id: int = 0
    """Random, and chosen by the dialer. A stripe has that of its primary connection."""
    is_stripe: bool = False
    is_client: bool = False
    """The process is not a node. With a coordinator's certificate, it is treated as an operator."""
    address: str = ""
    """Where the process expects to be dialed. Empty from a client."""


class Segment(Message, frozen=True):
    """A part of the byte stream that a `StripeSet` spreads over its connections."""

    index: int
    payload: memoryview


class EncodedFrame(NamedTuple):
    head: bytes
    """The header, the envelope and as much of the payload as fills one TLS record."""
    tail: memoryview
    size: int


class Frame(NamedTuple):
    envelope: Buffer
    payload: memoryview


def list_message_types() -> list[type[Message]]:
    """Return every message type that `livestage.protocol` defines."""
    types = [Message]
    for message_type in types:
        types += message_type.__subclasses__()
    return [
        message_type
        for message_type in types
        if message_type.__module__
        in (messages.__name__, replication.__name__, trace.__name__, inference.__name__)
        and message_type not in (Message, BulkMessage)
    ]


_MESSAGE_TYPES: dict[str, type[Message]] = {
    message_type.__name__: message_type for message_type in list_message_types()
} | {Segment.__name__: Segment}
_PAYLOAD_TYPES = frozenset(
    message_type
    for message_type in _MESSAGE_TYPES.values()
    for field in msgspec.structs.fields(message_type)
    if field.name == "payload" and field.type is memoryview
)
_ENCODER = msgspec.msgpack.Encoder()
COORDINATOR_ONLY_TYPES = frozenset(
    message_type
    for message_type in list_message_types()
    if message_type in (messages.View, messages.ViewDelta, messages.CommitResponse, messages.BatchResponse)
    or message_type.__module__ == replication.__name__
) - {replication.TermConfirmed}
"""Their fields have no bounds: they carry what the metadata store has, which a coordinator can write."""
_DECODER = BoundedDecoder(_MESSAGE_TYPES.values(), COORDINATOR_ONLY_TYPES)


def encode_frame(message: Message | Hello) -> EncodedFrame:
    """Encode `message`. The result refers to its payload, which must not change until it is sent."""
    payload = _EMPTY
    if type(message) in _PAYLOAD_TYPES:
        view = memoryview(message.payload)  # type: ignore[union-attr]
        payload = view.cast("B") if view.nbytes else _EMPTY
        message = msgspec.structs.replace(message, payload=_EMPTY)
    envelope = _ENCODER.encode(message)
    _check_sizes(len(envelope), len(payload))
    head = _HEADER.pack(len(envelope), len(payload)) + envelope
    if not payload:
        return EncodedFrame(head, _EMPTY, len(head))
    inline_size = max(0, TLS_RECORD_BYTES - len(head))
    return EncodedFrame(head + payload[:inline_size], payload[inline_size:], len(head) + len(payload))


def decode_hello(frame: Frame) -> Hello:
    try:
        return msgspec.msgpack.decode(frame.envelope, type=Hello)
    except _DECODE_ERRORS as error:
        raise InvalidInputError(f"hello = {format_value(bytes(frame.envelope[:128]))}: {error}") from None


def decode_message(frame: Frame) -> Message:
    """Decode a frame, or raise `InvalidInputError` with the field and the value that are malformed."""
    try:
        message = _DECODER.decode(frame.envelope)
    except _DECODE_ERRORS as error:
        raise InvalidInputError(_describe_decode_error(error, frame.envelope)) from None
    if type(message) in _PAYLOAD_TYPES:
        msgspec.structs.force_setattr(message, "payload", frame.payload)
    elif frame.payload:
        raise InvalidInputError(
            f"payload_size = {len(frame.payload)}: {type(message).__name__} has no payload"
        )
    return message


def parse_single_frame(data: memoryview) -> Frame | None:
    """Return the frame if `data` is exactly one without a payload, as most TLS records are."""
    if (size := len(data) - _HEADER.size) > 0 and _HEADER.unpack_from(data) == (size, 0):
        return Frame(bytes(data[_HEADER.size :]), _EMPTY)
    return None


class FrameParser:
    """Splits a byte stream into frames. Between frames it holds no buffer."""

    def __init__(self) -> None:
        self._sizes: tuple[int, int] | None = None
        self._envelope: Buffer | None = None
        self._section: memoryview | None = None
        """The incomplete header, envelope or payload."""
        self._filled_size = 0

    def feed(self, data: memoryview) -> Iterator[Frame]:
        """Yield the frames that `data` completes. No frame refers to `data`."""
        while data:
            if self._section is None:
                size = self._get_section_size()
                if len(data) >= size:
                    frame = self._complete_section(bytearray(data[:size]))
                    data = data[size:]
                    if frame is not None:
                        yield frame
                    continue
                self._section = _allocate_section(size)
            size = min(len(data), len(self._section) - self._filled_size)
            self._section[self._filled_size : self._filled_size + size] = data[:size]
            data = data[size:]
            yield from self.advance(size)

    @property
    def is_between_frames(self) -> bool:
        return self._sizes is None and self._section is None

    def get_unfilled_buffer(self) -> memoryview:
        """Return the rest of the incomplete section, if any. Fill a prefix of it, then call `advance`."""
        return _EMPTY if self._section is None else self._section[self._filled_size :]

    def advance(self, size: int) -> tuple[Frame, ...]:
        self._filled_size += size
        section = self._section
        if section is None or self._filled_size < len(section):
            return ()
        self._section, self._filled_size = None, 0
        frame = self._complete_section(section)
        return () if frame is None else (frame,)

    def _get_section_size(self) -> int:
        if self._sizes is None:
            return _HEADER.size
        return self._sizes[0 if self._envelope is None else 1]

    def _complete_section(self, section: Buffer) -> Frame | None:
        if self._sizes is None:
            self._sizes = _HEADER.unpack(section)
            _check_sizes(*self._sizes)
            return None
        if self._envelope is not None:
            frame = Frame(self._envelope, memoryview(section))
        elif self._sizes[1] == 0:
            frame = Frame(section, _EMPTY)
        else:
            self._envelope = section
            return None
        self._sizes = self._envelope = None
        return frame


def _allocate_section(size: int) -> memoryview:
    if size <= _MAX_HEAP_BUFFER_BYTES:
        return memoryview(bytearray(size))
    # Pages of an anonymous mapping cost neither time nor memory until their bytes arrive.
    return memoryview(mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE))


def _check_sizes(envelope_size: int, payload_size: int) -> None:
    if not 0 < envelope_size <= MAX_ENVELOPE_BYTES:
        raise InvalidInputError(f"envelope_size = {envelope_size}: expected 1 to {MAX_ENVELOPE_BYTES}")
    if payload_size > MAX_PAYLOAD_BYTES:
        raise InvalidInputError(f"payload_size = {payload_size}: expected at most {MAX_PAYLOAD_BYTES}")


def _describe_decode_error(error: Exception, envelope: Buffer) -> str:
    """Translate the array indices in a validation error into field names, and add the value."""
    fallback = f"envelope = {format_value(bytes(envelope[:128]))}: {error}"
    if not isinstance(error, msgspec.ValidationError) or len(envelope) > _MAX_DIAGNOSED_ENVELOPE_BYTES:
        return fallback
    problem, indices = split_validation_error(error)
    try:
        value: Any = msgspec.msgpack.decode(envelope)
        if indices == [0]:
            return f"type = {format_value(value[0])}: {problem}"
        field = value[0]
        value_type: Any = _MESSAGE_TYPES[field]
        for index in indices:
            value = value[index]
            if isinstance(value_type, type) and issubclass(value_type, Struct) and isinstance(index, int):
                tag_count = int(issubclass(value_type, Message))
                field_info = msgspec.structs.fields(value_type)[index - tag_count]
                field, value_type = f"{field}.{field_info.name}", field_info.type
            else:
                field, value_type = f"{field}[{index}]", None
    except (LookupError, *_DECODE_ERRORS):
        return fallback
    return f"{field} = {format_value(value)}: {problem}"
