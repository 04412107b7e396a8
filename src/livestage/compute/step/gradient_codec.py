"""The encoding of weight gradients between shards. It has no state, and the same bits on every CPU."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from livestage.protocol.digests import Buffer

BLOCK_ELEMENT_COUNT = 64
Floats = npt.NDArray[np.float32]


@dataclass(frozen=True)
class GradientCodec:
    """Encodes consecutive elements of one stage's gradient in one step.

    `offset` is the index of the first element, and a multiple of `BLOCK_ELEMENT_COUNT`. Blocks are
    independent and consecutive: the first `n` blocks take `get_encoded_size(n * BLOCK_ELEMENT_COUNT)` bytes.
    A block with an element that is not finite makes the result of `add` not finite. Buffers can be unaligned.
    """

    bits: int
    seed: int
    """Derived from the job's seed, the step and the stage."""

    def get_encoded_size(self, element_count: int) -> int:
        if self.bits == 32:
            return 4 * element_count
        return -(-element_count // BLOCK_ELEMENT_COUNT) * self._get_block_type().itemsize

    def encode(self, values: Floats, offset: int, shard: int, output: memoryview) -> None:
        if self.bits == 32:
            np.frombuffer(output, np.float32)[:] = np.where(np.isnan(values), np.float32("nan"), values)
            return
        blocks = np.pad(values, (0, -len(values) % BLOCK_ELEMENT_COUNT)).reshape(-1, BLOCK_ELEMENT_COUNT)
        encoded, limit = np.frombuffer(output, self._get_block_type()), (1 << self.bits - 1) - 1
        scales = np.abs(blocks).max(1, keepdims=True) / np.float32(limit)
        generator = np.random.Generator(np.random.PCG64([self.seed, shard + 1]).advance(offset))
        with np.errstate(all="ignore"):
            levels = np.nan_to_num(np.floor(blocks / scales + generator.random(blocks.shape)))
        codes = (levels.clip(-limit, limit) + limit).astype(np.uint8)[..., None]
        code_bits = np.unpackbits(codes, 2, self.bits, "little").reshape(len(blocks), -1)
        encoded["scale"] = np.where(np.isfinite(scales), scales, np.float32("nan"))
        encoded["codes"] = np.packbits(code_bits, 1, "little")

    def add(self, pieces: Sequence[Buffer], offset: int, element_count: int, output: memoryview) -> float:
        """Encode the sum of `pieces`, added in order. Return the squared norm of what `output` decodes to."""
        total, values = np.zeros((2, element_count), np.float32)
        with np.errstate(all="ignore"):
            for piece in pieces:
                self.decode(piece, offset, values)
                total += values
            self.encode(total, offset, -1, output)
            self.decode(output, offset, values)
            return float(np.square(values, dtype=np.float64).cumsum()[-1])

    def decode(self, payload: Buffer, offset: int, output: Floats) -> None:
        if self.bits == 32:
            output[:] = np.frombuffer(payload, np.float32)
            return
        encoded, limit = np.frombuffer(payload, self._get_block_type()), (1 << self.bits - 1) - 1
        code_bits = np.unpackbits(encoded["codes"], 1, bitorder="little").reshape(len(encoded), -1, self.bits)
        levels = np.packbits(code_bits, 2, "little")[..., 0].astype(np.float32) - limit
        output[:] = (levels * encoded["scale"]).ravel()[: len(output)]

    def _get_block_type(self) -> np.dtype[np.void]:
        return np.dtype([("scale", "<f4", (1,)), ("codes", "u1", (BLOCK_ELEMENT_COUNT * self.bits // 8,))])
