"""The encoding of weight gradients between shards. It has no state, and the same bits on every CPU.

With 32 bits, it is the float32 values, and every NaN is 0x7FC00000. With b = 8, 4 or 2, a block is a u16 and
2b u32 words. Bits 3 to 15 of the u16 are bits 18 to 30 of a float32 scale, and bits 0 to 2 the rotation r:
0 in a sum, and 1 + shard % 7 in a piece. Element i has the b bits from bit b * (i // 2b) of word i % 2b: a
sign above a level's index. Levels are the index plus 0.5 for 8 bits, and otherwise Lloyd-Max normal levels.

To decode block n, for k = 1 and then 0, apply the unnormalized Hadamard transform to the signed levels, and
negate element i if bit i is set in output 16n + 2r + k of SplitMix64. Then multiply by the scale. The scale
is 0 if all magnitudes are below 2^-100, and NaN if one is NaN or at least 2^100.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from livestage.compute.numerics import _native
from livestage.compute.numerics.int8 import WeightGradient
from livestage.protocol.digests import Buffer

BLOCK_ELEMENT_COUNT = 64
BLOCK_HEADER_BYTES = 2
Floats = npt.NDArray[np.float32]


@dataclass(frozen=True)
class GradientCodec:
    """Encodes consecutive elements of one stage's gradient in one step.

    `offset` is the index of the first element, and a multiple of `BLOCK_ELEMENT_COUNT`. Blocks are
    independent and consecutive: the first `n` blocks take `get_encoded_size(n * BLOCK_ELEMENT_COUNT)` bytes.
    A block with an element that is not finite makes the result of `add` not finite. Buffers can be unaligned.
    All methods release the GIL. `encode` and `add` use the native thread pool.
    """

    bits: int
    seed: int
    """Derived from the job's seed, the step and the stage."""

    def get_encoded_size(self, element_count: int) -> int:
        if self.bits == 32:
            return 4 * element_count
        block_bytes = BLOCK_HEADER_BYTES + BLOCK_ELEMENT_COUNT * self.bits // 8
        return -(-element_count // BLOCK_ELEMENT_COUNT) * block_bytes

    def encode(self, values: Floats, offset: int, shard: int, output: memoryview) -> None:
        _native.encode_gradient(self.bits, self.seed, offset, values, shard, output)

    def encode_product(
        self, gradient: WeightGradient, elements: range, offset: int, shard: int, output: memoryview
    ) -> None:
        """Like `encode`, but `elements` are computed in the cache. Rows must consist of whole blocks."""
        _native.encode_int8_weight_gradient(
            gradient.operands, self.bits, self.seed, offset, elements.start, len(elements), shard, output
        )

    def add(self, pieces: Sequence[Buffer], offset: int, element_count: int, output: memoryview) -> float:
        """Encode the sum of `pieces`, added in order. Return the squared norm of what `output` decodes to."""
        return _native.add_gradients(self.bits, self.seed, offset, element_count, tuple(pieces), output)

    def decode(self, payload: Buffer, offset: int, output: Floats) -> None:
        _native.decode_gradient(self.bits, self.seed, offset, payload, output)


class EncodedGradient(NamedTuple):
    """The whole gradient of one parameter, with the arguments of its `GradientCodec`."""

    bits: int
    seed: int
    offset: int
    data: memoryview

    def decode_values(self, element_count: int) -> Floats:
        values = np.empty(element_count, np.float32)
        GradientCodec(self.bits, self.seed).decode(self.data, self.offset, values)
        return values
