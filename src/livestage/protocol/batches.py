"""A batch is a safetensors payload whose tensors share their first dimension, the rows.

Coordinators validate batches and run no tensor code, so importing this module loads neither NumPy
nor PyTorch. Validation uses the parser that workers use, so an accepted batch always decodes.
"""

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any, TypeVar

import msgspec
import safetensors

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import TensorSchema

if TYPE_CHECKING:
    from numpy.typing import NDArray

T = TypeVar("T")

MAX_BATCH_BYTES = 64 * 2**20
MAX_BATCH_HEADER_BYTES = 64 * 2**10
MAX_CURSOR_BYTES = 4096
"""A cursor is a producer's position in its source after the batch. Coordinators store it as opaque text."""
CURSOR_KEY = "livestage_cursor"
_METADATA_KEY = "__metadata__"
_HEADER_LENGTH_BYTES = 8
_HEADER_ALIGNMENT_BYTES = 8
_MAX_ELEMENT_BYTES = 8
_MAX_QUOTED_CHARACTERS = 200


class _Header(msgspec.Struct):
    metadata: dict[str, str] | None = msgspec.field(default=None, name=_METADATA_KEY)


def encode_batch(arrays: "Mapping[str, NDArray[Any]]", cursor: str | None = None) -> bytes:
    """Serialize `arrays`. Equal names, dtypes, shapes, values and cursors give equal bytes."""
    import safetensors.numpy

    contiguous = {name: _convert_array(name, array) for name, array in arrays.items()}
    _get_row_count({name: array.shape for name, array in contiguous.items()})
    payload: bytes = safetensors.numpy.save(contiguous)
    _check_size(payload)
    return payload if cursor is None else attach_cursor(payload, cursor)


def attach_cursor(payload: bytes, cursor: str) -> bytes:
    """Return `payload` with `cursor` in its safetensors metadata."""
    check_cursor(cursor)
    return attach_metadata(payload, CURSOR_KEY, cursor)


def attach_metadata(payload: bytes, key: str, text: str) -> bytes:
    header = _decode_header(payload, dict[str, Any])
    header[_METADATA_KEY] = read_metadata(payload) | {key: text}
    encoded = msgspec.json.encode(header)
    encoded += b" " * (-len(encoded) % _HEADER_ALIGNMENT_BYTES)
    data = memoryview(payload)[_HEADER_LENGTH_BYTES + _get_header_size(payload) :]
    payload = b"".join((len(encoded).to_bytes(_HEADER_LENGTH_BYTES, "little"), encoded, data))
    _check_size(payload)
    return payload


def read_metadata(payload: bytes | memoryview) -> dict[str, str]:
    return _decode_header(payload, _Header).metadata or {}


def count_free_header_bytes(payload: bytes) -> int:
    free_bytes = min(MAX_BATCH_HEADER_BYTES - _get_header_size(payload), MAX_BATCH_BYTES - len(payload))
    return free_bytes - _HEADER_ALIGNMENT_BYTES


def read_cursor(payload: bytes | memoryview) -> str | None:
    """Return the cursor of `payload`, or `None` if it has none."""
    cursor = read_metadata(payload).get(CURSOR_KEY)
    if cursor is not None:
        check_cursor(cursor)
    return cursor


def check_cursor(cursor: object) -> None:
    if not isinstance(cursor, str):
        raise InvalidInputError(f"batch: cursor is a {type(cursor)}, expected a string")
    try:
        size = len(cursor.encode())
    except UnicodeEncodeError as error:
        raise InvalidInputError(f"batch: cursor is not valid Unicode: {error}") from None
    if size > MAX_CURSOR_BYTES:
        raise InvalidInputError(f"batch: cursor has {size} bytes, the limit is {MAX_CURSOR_BYTES} bytes")


def _get_header_size(payload: bytes | memoryview) -> int:
    header_bytes = int.from_bytes(payload[:_HEADER_LENGTH_BYTES], "little")
    if header_bytes > MAX_BATCH_HEADER_BYTES:
        raise InvalidInputError(
            f"batch: header length is {header_bytes} bytes, expected a safetensors payload with a header of "
            f"at most {MAX_BATCH_HEADER_BYTES} bytes"
        )
    return header_bytes


def _decode_header(payload: bytes | memoryview, header_type: type[T]) -> T:
    """The safetensors package reads metadata only from files."""
    encoded = payload[_HEADER_LENGTH_BYTES : _HEADER_LENGTH_BYTES + _get_header_size(payload)]
    try:
        return msgspec.json.decode(encoded, type=header_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"batch: the header is not valid safetensors: {_quote(str(error))}") from None


def _convert_array(name: object, value: object) -> "NDArray[Any]":
    import numpy

    if not isinstance(name, str):
        raise InvalidInputError(f"batch: the tensor name {_quote(name)} is a {type(name)}, expected a string")
    if isinstance(value, numpy.ma.MaskedArray) and value.mask.any():
        raise InvalidInputError(
            f"batch tensor {name!r} has masked elements, and a batch stores no mask; pass "
            "array.filled(value), and the mask as another tensor if the model needs it"
        )
    try:
        # safetensors copies an array's memory as it is, which would scramble a transposed or sliced view.
        array = numpy.asarray(value, order="C")
    except (RuntimeError, TypeError, ValueError) as error:
        raise InvalidInputError(f"batch tensor {name!r} is not convertible to an array: {error}") from error
    if array.dtype.kind not in "biuf" or array.dtype.itemsize > _MAX_ELEMENT_BYTES:
        raise InvalidInputError(
            f"batch tensor {name!r}: dtype is {array.dtype}, expected a numeric dtype of at most 64 bits"
        )
    return array


def view_payload(payload: Any) -> memoryview:
    """Return a view of a client's batch that is no mapping, or raise `InvalidInputError`."""
    try:
        return memoryview(payload)
    except (TypeError, ValueError):
        raise InvalidInputError(f"batch is a {type(payload)}, expected a mapping or bytes") from None


def decode_batch(payload: bytes) -> "dict[str, NDArray[Any]]":
    """The inverse of `encode_batch`."""
    import safetensors.numpy

    return safetensors.numpy.load(payload)


def validate_batch(
    payload: bytes | memoryview, schema: Mapping[str, TensorSchema], allows_subset: bool = False
) -> int:
    """Return the row count of `payload`, or raise `InvalidInputError` if it does not match `schema`."""
    tensors = _parse_tensors(payload)
    if allows_subset and tensors.keys() <= schema.keys():
        schema = {name: schema[name] for name in tensors}
    if tensors.keys() != schema.keys():
        raise InvalidInputError(
            f"batch: tensor names are {_quote(sorted(tensors))}, expected {sorted(schema)}"
        )
    for name, expected in schema.items():
        _check_tensor(name, tensors[name], expected)
    read_cursor(payload)
    return _get_row_count({name: tuple(tensors[name]["shape"]) for name in schema})


def _parse_tensors(payload: bytes | memoryview) -> dict[str, dict[str, Any]]:
    _check_size(payload)
    _get_header_size(payload)
    try:
        return dict(safetensors.deserialize(bytes(payload)))  # type: ignore[no-untyped-call,unused-ignore]
    except safetensors.SafetensorError as error:
        raise InvalidInputError(
            f"batch: the payload of {len(payload)} bytes is not valid safetensors: {_quote(str(error))}"
        ) from error


def _check_size(payload: bytes | memoryview) -> None:
    if len(payload) > MAX_BATCH_BYTES:
        raise InvalidInputError(f"batch: size is {len(payload)} bytes, the limit is {MAX_BATCH_BYTES} bytes")


def _check_tensor(name: str, tensor: Mapping[str, Any], expected: TensorSchema) -> None:
    if tensor["dtype"] != expected.dtype:
        raise InvalidInputError(
            f"batch tensor {name!r}: dtype is {tensor['dtype']}, expected {expected.dtype}"
        )
    shape = tensor["shape"]
    if len(shape) != 1 + len(expected.row_shape) or any(
        expected_size not in (None, size)
        for size, expected_size in zip(shape[1:], expected.row_shape, strict=True)
    ):
        sizes = ", ".join(["rows", *("any" if size is None else str(size) for size in expected.row_shape)])
        raise InvalidInputError(f"batch tensor {name!r}: shape is {_quote(shape)}, expected [{sizes}]")
    # PyTorch's behavior is undefined for a boolean whose byte is neither 0 nor 1.
    if expected.dtype == "BOOL" and (invalid := tensor["data"].translate(None, b"\x00\x01")):
        raise InvalidInputError(f"batch tensor {name!r}: a BOOL element is {invalid[0]}, expected 0 or 1")


def _get_row_count(shapes: Mapping[str, tuple[int, ...]]) -> int:
    if not shapes:
        raise InvalidInputError("batch: tensor count is 0, expected at least 1")
    for name, shape in shapes.items():
        if not shape or 0 in shape:
            raise InvalidInputError(
                f"batch tensor {name!r}: shape is {list(shape)}, expected at least one row and one element"
            )
    row_counts = {name: shape[0] for name, shape in shapes.items()}
    if len(set(row_counts.values())) > 1:
        raise InvalidInputError(f"batch: row counts are {row_counts}, expected the same for every tensor")
    return next(iter(row_counts.values()))


def _quote(value: object) -> str:
    text = repr(value)
    return text if len(text) <= _MAX_QUOTED_CHARACTERS else text[:_MAX_QUOTED_CHARACTERS] + "..."


def accepts_schema(schema: dict[str, TensorSchema], other: dict[str, TensorSchema]) -> bool:
    """Return whether every batch that is valid for `other` is valid for `schema`."""
    return schema.keys() == other.keys() and all(
        (tensor.dtype, len(tensor.row_shape)) == (other[name].dtype, len(other[name].row_shape))
        and all(
            size in (None, old) for size, old in zip(tensor.row_shape, other[name].row_shape, strict=True)
        )
        for name, tensor in schema.items()
    )
