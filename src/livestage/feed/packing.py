"""Compresses a value into text that a batch's header can hold without escapes."""

import base64
import zlib
from typing import TypeVar

import msgspec

Value = TypeVar("Value")


def pack_value(value: object) -> str:
    return base64.b85encode(zlib.compress(msgspec.msgpack.encode(value, order="deterministic"), 9)).decode()


def unpack_value(text: str, value_type: type[Value]) -> Value:
    return msgspec.msgpack.decode(zlib.decompress(base64.b85decode(text)), type=value_type)
