"""Bounds for every field of the messages that workers and operators send.

A field's bounds follow from its type, so a new field has them too. A number outside its range is clamped,
NaN becomes the value nearest to 0, and a long text is shortened. A message with too long a collection or
byte string is refused. Bounds that depend on the job, such as a stage's index, are the recipient's to check.
"""

import functools
import operator
import types
import typing
from collections.abc import Iterable
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta, Struct

from livestage.protocol import messages
from livestage.protocol.digests import DIGEST_SIZE, Buffer
from livestage.protocol.job import MAX_SHARD_COUNT
from livestage.protocol.messages import Message
from livestage.protocol.records import Reduction, StageResult
from livestage.protocol.revocations import RevocationList
from livestage.protocol.state import StateDescriptor
from livestage.protocol.text import shorten_text


class Bounds(NamedTuple):
    """Apply to every value inside a field, except the fields of a nested struct."""

    integer_range: tuple[int, int] | None = (-1, 1 << 53)
    float_range: tuple[float, float] | None = (0.0, messages.MAX_MEASUREMENT)
    max_text_length: int = 2 * messages.MAX_TRACEBACK_LENGTH
    max_byte_count: int = 64
    max_item_count: int = 1 << 14


_IDENTIFIER_SUFFIXES = ("_id", "incarnation")
"""Such a field is random, and only compared."""
_SIGNED = Bounds(float_range=(-messages.MAX_MEASUREMENT, messages.MAX_MEASUREMENT))
_NAMES = Bounds(max_text_length=128, max_item_count=256)
_FIELD_BOUNDS: dict[tuple[type, str], Bounds] = {
    (Reduction, "loss"): Bounds(float_range=None),
    (Reduction, "squared_norm"): Bounds(float_range=None),
    (RevocationList, "entries"): Bounds(max_text_length=160),
    (StageResult, "forward_output"): Bounds(max_byte_count=MAX_SHARD_COUNT * DIGEST_SIZE),
    (StateDescriptor, "chunk_digests"): Bounds(max_byte_count=32 << 20),
    (messages.CopyProgress, "sources"): _NAMES,
    (messages.GradientInventory, "request_time"): _SIGNED,
    (messages.GradientInventory, "send_time"): _SIGNED,
    (messages.GradientPayload, "send_time"): _SIGNED,
    (messages.GradientPoll, "send_time"): _SIGNED,
    (messages.Heartbeat, "dial_results"): _NAMES._replace(max_item_count=1 << 12),
    (messages.Heartbeat, "link_mbps"): Bounds(float_range=(messages.MIN_LINK_MBPS, messages.MAX_MEASUREMENT)),
    (messages.Heartbeat, "transfer_s"): _NAMES._replace(float_range=_SIGNED.float_range),
    (messages.PinResponse, "record_bytes"): Bounds(integer_range=(0, 1 << 36)),
    (messages.StreamPayload, "send_time"): _SIGNED,
}


def get_field_bounds(struct_type: type, name: str) -> Bounds:
    default = Bounds(integer_range=None) if name.endswith(_IDENTIFIER_SUFFIXES) else Bounds()
    return _FIELD_BOUNDS.get((struct_type, name), default)


class BoundedDecoder:
    """Decodes `message_types`, and applies the bounds to all but `trusted_types`.

    A message within its bounds costs one more pass of msgspec, over copies of the types with constraints.
    """

    def __init__(
        self, message_types: Iterable[type[Message]], trusted_types: Iterable[type[Message]]
    ) -> None:
        message_types, trusted = list(message_types), set(trusted_types)

        def create_checker(checks_values: bool) -> msgspec.msgpack.Decoder[Any]:
            return _create_decoder(
                _define_struct(item, []) if item in trusted else _constrain_struct(item, checks_values)
                for item in message_types
            )

        self._decoder: msgspec.msgpack.Decoder[Message] = _create_decoder(message_types)
        self._bounds_checker, self._size_checker = create_checker(True), create_checker(False)

    def decode(self, envelope: Buffer) -> Message:
        """Raises the errors of `msgspec.msgpack.decode`."""
        try:
            self._bounds_checker.decode(envelope)
        except msgspec.ValidationError:
            self._size_checker.decode(envelope)
            return typing.cast(Message, _clamp_value(self._decoder.decode(envelope), Bounds()))
        return self._decoder.decode(envelope)


def _create_decoder(struct_types: Iterable[type[Struct]]) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(functools.reduce(operator.or_, struct_types))


def _define_struct(original: type[Struct], fields: list[tuple[str, Any, None]]) -> type[Struct]:
    """Return a type with the encoding of `original`. Decoding skips the fields that it lacks."""
    config = original.__struct_config__
    return msgspec.defstruct(
        original.__name__, fields, array_like=config.array_like, tag=config.tag, gc=False
    )


@functools.cache
def _constrain_struct(original: type[Struct], checks_values: bool) -> type[Struct]:
    fields = [
        (
            item.encode_name,
            _constrain_type(item.type, get_field_bounds(original, item.name), checks_values),
            None,
        )
        for item in msgspec.structs.fields(original)
    ]
    return _define_struct(original, fields)


def _constrain_type(annotation: Any, bounds: Bounds, checks_values: bool) -> Any:
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if origin is Annotated:
        return _constrain_type(arguments[0], bounds, checks_values)
    if origin in (typing.Union, types.UnionType, tuple, list, dict):
        items = tuple(_constrain_type(item, bounds, checks_values) for item in arguments)
        if origin in (typing.Union, types.UnionType):
            return functools.reduce(operator.or_, items)
        is_fixed = origin is tuple and Ellipsis not in items
        return origin[items] if is_fixed else Annotated[origin[items], Meta(max_length=bounds.max_item_count)]
    if isinstance(annotation, type) and issubclass(annotation, Struct):
        return _constrain_struct(annotation, checks_values)
    if annotation in (bytes, memoryview):
        return Annotated[bytes, Meta(max_length=bounds.max_byte_count)]
    if checks_values and annotation is str:
        return Annotated[str, Meta(max_length=bounds.max_text_length)]
    if checks_values and (limits := _get_range(annotation, bounds)):
        return Annotated[annotation, Meta(ge=limits[0], le=limits[1])]
    return annotation


def _get_range(value_type: Any, bounds: Bounds) -> tuple[float, float] | None:
    return bounds.integer_range if value_type is int else bounds.float_range if value_type is float else None


def _clamp_value(value: Any, bounds: Bounds) -> Any:
    if isinstance(value, Struct):
        fields = {
            name: _clamp_value(getattr(value, name), get_field_bounds(type(value), name))
            for name in value.__struct_fields__
        }
        return msgspec.structs.replace(value, **fields)
    if isinstance(value, tuple | list):
        return type(value)(_clamp_value(item, bounds) for item in value)
    if isinstance(value, dict):
        return {_clamp_value(key, bounds): _clamp_value(item, bounds) for key, item in value.items()}
    if isinstance(value, str) and len(value) > bounds.max_text_length:
        return shorten_text(value, bounds.max_text_length)
    if limits := _get_range(type(value), bounds):
        return min(max(value if value == value else 0.0, limits[0]), limits[1])
    return value
