"""The elements of a gradient that are exactly zero, which the codec's noise would otherwise train.

A mask has one 64-bit word for each codec block, whose bit i is set if element i is zero. Its encoding is
one bit for each block, and then the words that are not 0.
"""

from collections.abc import Sequence

import numpy as np
import numpy.typing as npt

from livestage.compute.step.gradient_codec import BLOCK_ELEMENT_COUNT, Floats
from livestage.protocol.errors import CorruptDataError

ZeroMask = npt.NDArray[np.uint64]


def find_zeros(values: Floats) -> ZeroMask | None:
    if not (is_zero := values == 0).any():
        return None
    is_zero = np.pad(is_zero, (0, -len(values) % BLOCK_ELEMENT_COUNT))
    return np.packbits(is_zero, bitorder="little").view(np.uint64)


def intersect_masks(masks: Sequence[ZeroMask | None]) -> ZeroMask | None:
    """Return the mask of a sum, without the blocks that are all zero, which the codec keeps exact."""
    if len(present := [mask for mask in masks if mask is not None]) < len(masks):
        return None
    result: ZeroMask = np.bitwise_and.reduce(present)
    result[~result == 0] = 0
    return result if result.any() else None


def apply_mask(mask: ZeroMask, values: Floats) -> None:
    values[np.unpackbits(mask.view(np.uint8), count=len(values), bitorder="little").view(bool)] = 0


def encode_mask(mask: ZeroMask) -> bytes:
    return b"".join([np.packbits(mask != 0, bitorder="little").tobytes(), mask[mask != 0].tobytes()])


def decode_mask(data: bytes, element_count: int) -> ZeroMask:
    mask = np.zeros(-(-element_count // BLOCK_ELEMENT_COUNT), np.uint64)
    offset = -(-len(mask) // 8)
    flags = np.unpackbits(np.frombuffer(data[:offset], np.uint8), bitorder="little")[: len(mask)].view(bool)
    if len(data) != offset + mask.itemsize * np.count_nonzero(flags):
        raise CorruptDataError(f"a zero mask of {len(data)} bytes does not fit {element_count} elements")
    mask[flags] = np.frombuffer(data[offset:], np.uint64)
    return mask
