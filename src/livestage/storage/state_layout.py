"""The byte layout of a stage's state image. Imports no PyTorch.

    [weights and buffers | optimizer tensors | predictions | layout JSON | values JSON | zeros | footer]

Tensors are little-endian, row-major and aligned. Their offsets depend only on the list of tensors, so
a tensor that a step leaves unchanged leaves its chunks unchanged. Everything after the tensors is the
trailer. It is padded, so that the image size does not follow the number of digits in a learning rate.
"""

import enum
import functools
import math
import re
import struct
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from livestage.protocol.digests import Buffer
from livestage.protocol.errors import CorruptDataError

STATE_FORMAT_VERSION = 1
BUILD_VERSION_KEY = "livestage_build_version"
"""In an image's values and a snapshot's metadata, if the job has a `build_version`."""
IMPORT_SEEDS_KEY = "livestage_import_seeds"
"""Likewise, with the value 1, if the job has `uses_import_seeds`."""
UNTRAINED_TENSORS_KEY = "livestage_untrained_tensors"
"""Likewise, with the value 1, from a new split that extends the `state_dict` until the next update."""
TENSOR_ALIGNMENT = 64
DTYPE_SIZES = {
    **dict.fromkeys(["F64", "I64", "U64"], 8),
    **dict.fromkeys(["F32", "I32", "U32"], 4),
    **dict.fromkeys(["F16", "BF16", "I16", "U16"], 2),
    **dict.fromkeys(["I8", "U8", "BOOL"], 1),
}
"""Element sizes in bytes, by safetensors dtype name."""

Shape = tuple[Annotated[int, Meta(ge=0)], ...]

_PAGE_SIZE = 4096
_MAGIC = b"LSSTATE\0"
_FOOTER = struct.Struct("<QQQI8s")  # Trailer offset, layout length, values length, format version, magic.


class TensorKind(enum.Enum):
    WEIGHT = "weight"
    """A parameter or buffer of the module's `state_dict`."""
    BUFFER = "buffer"
    """A buffer that is not in the `state_dict`."""
    OPTIMIZER = "optimizer"
    """Named `key/parameter`, such as `exp_avg/0.weight`."""
    ATTRIBUTE = "attribute"
    """The bytes of an array in a plain attribute. Its name is the index by which the values refer to it.

    With an alias, it is instead an export's copy of a `state_dict` buffer that a step has created.
    """
    PREDICTION = "prediction"
    """With `update_delay`, the weights that a later step's passes read, such as `next/0.weight`."""


class TensorEntry(Struct, frozen=True, array_like=True):
    kind: TensorKind
    name: str
    dtype: str
    shape: Shape
    aliases: tuple[str, ...] = ()
    """The other `state_dict` keys of a tied tensor."""

    @property
    def size(self) -> int:
        return math.prod(self.shape) * DTYPE_SIZES[self.dtype]


class StateLayout:
    """The byte range of each tensor of an image."""

    def __init__(self, entries: Iterable[TensorEntry]) -> None:
        self.entries = tuple(entries)
        self.ranges: dict[TensorEntry, slice] = {}
        end = 0
        for entry in self.entries:
            start = _round_up(end, TENSOR_ALIGNMENT)
            end = start + entry.size
            self.ranges[entry] = slice(start, end)
        self.trailer_offset = _round_up(end, TENSOR_ALIGNMENT)

    @functools.cached_property
    def _encoded_entries(self) -> bytes:
        return msgspec.json.encode(self.entries)

    def encode_trailer(self, values: str) -> bytes:
        """Return the bytes of an image from `trailer_offset` to its end."""
        encoded_values = values.encode()
        body = self._encoded_entries + encoded_values
        footer = _FOOTER.pack(
            self.trailer_offset, len(self._encoded_entries), len(encoded_values), STATE_FORMAT_VERSION, _MAGIC
        )
        image_size = _round_up(self.trailer_offset + len(body) + len(footer), _PAGE_SIZE)
        return body.ljust(image_size - self.trailer_offset - len(footer), b"\0") + footer


@dataclass(frozen=True)
class StateTrailer:
    layout: StateLayout
    values: str
    """JSON of the state that is not tensors: parameter groups, the scheduler and changed attributes."""

    def find_integer(self, key: str) -> str | None:
        match = re.search(rf'\["{key}",(\d+)]', self.values)
        return None if match is None else match[1]


def read_trailer(image: Buffer) -> StateTrailer:
    """Parse the trailer of `image`, or raise `CorruptDataError`."""
    view = memoryview(image)
    if len(view) < _FOOTER.size or view[-len(_MAGIC) :] != _MAGIC:
        raise CorruptDataError(f"state image of {len(view)} bytes does not end with {_MAGIC!r}")
    offset, layout_length, values_length, version, _ = _FOOTER.unpack(view[-_FOOTER.size :])
    if version != STATE_FORMAT_VERSION:
        raise CorruptDataError(f"state image has format version {version}, expected {STATE_FORMAT_VERSION}")
    values_offset = offset + layout_length
    try:
        layout = StateLayout(msgspec.json.decode(view[offset:values_offset], type=list[TensorEntry]))
        values = str(view[values_offset : values_offset + values_length], "utf-8")
    except (msgspec.DecodeError, KeyError, UnicodeDecodeError) as error:
        raise CorruptDataError(f"state image has a malformed trailer at offset {offset}: {error}") from error
    if offset != layout.trailer_offset or view[offset:] != layout.encode_trailer(values):
        raise CorruptDataError(f"state image's trailer at offset {offset} does not match its own tensor list")
    return StateTrailer(layout, values)


def _round_up(size: int, multiple: int) -> int:
    return -(-size // multiple) * multiple
