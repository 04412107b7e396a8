"""Changes that set one field of a message to an extreme of its type."""

import math
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any

import msgspec
from msgspec import inspect

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.messages import Message
from livestage.transport.frames import Frame, decode_message

Change = Callable[[Any], Any]

_TEXTS = ("", "\0:", "\U0001f600" * 300_000)
_BYTE_STRINGS = (b"", b"\0", bytes(16), bytes(64), bytes(100_000))
_EXTREMES = {
    inspect.IntType: (-(1 << 63), 0, 1, 255, 1 << 31, (1 << 64) - 1),
    inspect.FloatType: (math.nan, math.inf, -math.inf, 5e-324, 1e308),
    inspect.BoolType: (False, True),
    inspect.StrType: _TEXTS,
    inspect.BytesType: _BYTE_STRINGS,
    inspect.MemoryViewType: tuple(map(memoryview, _BYTE_STRINGS)),
}


def create_value(info: inspect.Type) -> Any:
    """Return an ordinary value of a type."""
    match info:
        case inspect.StructType():
            return info.cls(**{field.name: create_value(field.type) for field in info.fields})
        case inspect.UnionType():
            return create_value(info.types[0])
        case inspect.TupleType():
            return tuple(map(create_value, info.item_types))
        case inspect.EnumType():
            return next(iter(info.cls))
        case inspect.LiteralType():
            return info.values[0]
    defaults = {
        inspect.IntType: 1,
        inspect.FloatType: 1.0,
        inspect.BoolType: False,
        inspect.StrType: "w0",
        inspect.BytesType: bytes(16),
        inspect.MemoryViewType: memoryview(b""),
        inspect.VarTupleType: (),
        inspect.DictType: {},
        inspect.NoneType: None,
    }
    return defaults[type(info)]


def create_message(message_type: type[Message], **fields: object) -> Message:
    return msgspec.structs.replace(create_value(inspect.type_info(message_type)), **fields)


def iterate_changes(info: inspect.Type) -> Iterator[Change]:
    """Yield a function for each value inside a type, and each extreme of that value."""
    match info:
        case inspect.StructType():
            for field in info.fields:
                yield from (partial(_change_field, field.name, item) for item in iterate_changes(field.type))
        case inspect.UnionType():
            yield from (partial(_change_optional, info, item) for item in iterate_changes(info.types[0]))
            yield from _create_replacements([create_value(info.types[-1])])
        case inspect.VarTupleType():
            item = create_value(info.item_type)
            yield from _create_replacements((item,) * count for count in (0, 1, 200, 20_000))
            yield from (
                partial(_change_item, 0, (item,), change) for change in iterate_changes(info.item_type)
            )
        case inspect.TupleType():
            for index, item_type in enumerate(info.item_types):
                yield from (partial(_change_item, index, (), item) for item in iterate_changes(item_type))
        case inspect.DictType():
            item = create_value(info.value_type)
            yield from _create_replacements(
                dict.fromkeys(keys, item) for keys in (_TEXTS, map(str, range(999)))
            )
            yield from (partial(_change_values, change) for change in iterate_changes(info.value_type))
        case inspect.EnumType():
            yield from _create_replacements(info.cls)
        case _:
            yield from _create_replacements(_EXTREMES.get(type(info), ()))
            if isinstance(info, inspect.IntType):
                yield lambda value: value + 1


def _create_replacements(values: Iterable[Any]) -> list[Change]:
    return [lambda _, value=value: value for value in values]


def _change_field(name: str, change: Change, value: Any) -> Any:
    return msgspec.structs.replace(value, **{name: change(getattr(value, name))})


def _change_optional(info: inspect.Type, change: Change, value: Any) -> Any:
    default = create_value(info)
    return change(value if type(value) is type(default) else default)


def _change_item(index: int, default: tuple[Any, ...], change: Change, items: tuple[Any, ...]) -> Any:
    items = items or default
    return (*items[:index], change(items[index]), *items[index + 1 :])


def _change_values(change: Change, values: dict[str, Any]) -> Any:
    return {key: change(value) for key, value in values.items()}


def pass_through_wire(message: Message) -> Message | None:
    """Return `message` as the transport delivers it, or `None` if that refuses it."""
    payload = memoryview(getattr(message, "payload", b""))
    if payload:
        message = msgspec.structs.replace(message, payload=b"")
    try:
        return decode_message(Frame(msgspec.msgpack.encode(message), payload))
    except InvalidInputError:
        return None
