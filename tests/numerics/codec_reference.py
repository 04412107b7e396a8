"""The gradient encoding of `livestage.compute.step.gradient_codec` in NumPy."""

import hashlib

import numpy as np

from livestage.compute.step.gradient_codec import GradientCodec

LEVELS = {
    2: np.float32([0.4528, 1.5104]),
    4: np.float32([0.1284, 0.3880, 0.6568, 0.9423, 1.2562, 1.6180, 2.0690, 2.7326]),
    8: np.arange(128, dtype=np.float32) + 0.5,
}


def create_signs(seed, offset, rotations, round_index):
    blocks = np.arange(len(rotations), dtype=np.uint64)[:, None] + offset // 64
    state = seed + ((blocks * 8 + rotations) * 2 + round_index + 1) * 0x9E3779B97F4A7C15
    state = (state ^ state >> 30) * 0xBF58476D1CE4E5B9
    state = (state ^ state >> 27) * 0x94D049BB133111EB
    return 1 - 2 * ((state ^ state >> 31) >> np.arange(64, dtype=np.uint64) & 1).astype(np.float32)


def apply_hadamard(blocks):
    for distance in (1, 2, 4, 8, 16, 32):
        first, second = blocks.reshape(-1, 2, distance).swapaxes(0, 1)
        blocks = np.stack([first + second, first - second], 1).reshape(-1, 64)
    return blocks


def sum_halves(blocks):
    return blocks if blocks.shape[1] == 1 else sum_halves(np.add(*np.split(blocks, 2, 1)))


def get_block_type(bits):
    return np.dtype([("header", "<u2", (1,)), ("words", "<u4", (1, 2 * bits))])


def quantize_magnitudes(bits, magnitudes, units):
    if bits == 8:
        scales = ((magnitudes.max(1, keepdims=True) / 2**19).view(np.uint32) >> 18) + 1
        quotients = magnitudes * (2**-12 / (scales << 18).view(np.float32))
        return scales, quotients.astype(np.uint32).clip(0, 127)
    levels, magnitudes = LEVELS[bits], magnitudes / units
    squares = sum_halves(magnitudes * magnitudes)
    indexes = sum(magnitudes > middle * np.sqrt(squares / 64) for middle in (levels[1:] + levels[:-1]) / 2)
    scales = squares / sum_halves(magnitudes * levels[indexes]) * (units / 4096)
    return scales.view(np.uint32) + 2**17 >> 18, indexes.astype(np.uint32)


def encode_values(codec, values, offset, rotation):
    if codec.bits == 32:
        return np.where(np.isnan(values), np.float32("nan"), values).tobytes()
    blocks = np.pad(values, (0, -len(values) % 64)).reshape(-1, 64)
    maxima = np.abs(blocks).max(1, keepdims=True)
    rotations = np.full(maxima.shape, rotation, np.uint32)
    for round_index in (0, 1):
        blocks = apply_hadamard(blocks * create_signs(codec.seed, offset, rotations, round_index))
    units = (maxima.view(np.uint32) >> 23 << 23).view(np.float32)
    scales, indexes = quantize_magnitudes(codec.bits, np.abs(blocks), units)
    is_in_range = (maxima >= 2.0**-100) & (maxima < 2.0**100)
    codes = (indexes | blocks.view(np.uint32) >> 31 << codec.bits - 1) * is_in_range
    encoded = np.empty(len(blocks), get_block_type(codec.bits))
    encoded["header"] = np.where(is_in_range, scales, np.where(maxima < 1, 0, 0x1FFF)) * 8 + rotation
    fields = codes.reshape(len(blocks), -1, 2 * codec.bits) << np.arange(0, 32, codec.bits)[:, None]
    encoded["words"] = fields.sum(1, keepdims=True)
    return encoded.tobytes()


def decode_values(codec, payload, offset, element_count):
    if codec.bits == 32:
        return np.frombuffer(payload, np.float32)
    encoded = np.frombuffer(payload, get_block_type(codec.bits))
    scales, rotations = divmod(encoded["header"].astype(np.uint32), 8)
    codes = (encoded["words"] >> np.arange(0, 32, codec.bits)[:, None]).reshape(-1, 64) % 2**codec.bits
    blocks = np.concatenate([LEVELS[codec.bits], -LEVELS[codec.bits]])[codes]
    for round_index in (1, 0):
        blocks = apply_hadamard(blocks) * create_signs(codec.seed, offset, rotations, round_index)
    return (blocks * (scales << 18).view(np.float32) + 0).ravel()[:element_count]


def create_extreme_shards(shard_count, element_count):
    """Return gradients with blocks of every magnitude, sparse and zero blocks, NaNs and infinities."""
    generator, block_count = np.random.default_rng(0), -(-element_count // 64)
    shape = (shard_count, block_count, 64)
    exponents = generator.integers(0, 250, (block_count, 1)) + generator.integers(0, 7, shape)
    words = generator.integers(0, 2**32, shape) & 0x807FFFFF | exponents << 23
    words *= generator.integers(0, 64, shape) < generator.choice([0, 1, 8, 64, 64], (*shape[:2], 1))
    return words.astype(np.uint32).view(np.float32).reshape(shard_count, -1)[:, :element_count]


def run_exchange(codec, shards, offset=0):
    """Return the native pieces and sum, the decoded sum and its squared norm. Every buffer is unaligned."""
    count = shards.shape[1]
    payloads = [memoryview(bytearray(1 + codec.get_encoded_size(count)))[1:] for _ in range(len(shards) + 1)]
    for shard, values in enumerate(shards):
        codec.encode(
            np.frombuffer(b"\0" + values.tobytes(), np.float32, offset=1), offset, shard, payloads[shard]
        )
    squared_norm = codec.add(payloads[:-1], offset, count, payloads[-1])
    total = np.frombuffer(bytearray(b"\xff" * (1 + 4 * count)), np.float32, offset=1)
    codec.decode(payloads[-1], offset, total)
    return list(map(bytes, payloads)), total, squared_norm


def compute_native_digest():
    extreme = create_extreme_shards(3, 70_001)
    digest = hashlib.sha256()
    for shards in (extreme, np.where(np.abs(extreme) < 1, extreme, 0)):
        for bits in (32, 8, 4, 2):
            payloads, total, squared_norm = run_exchange(GradientCodec(bits, 5), shards)
            digest.update(b"".join([*payloads, total.tobytes(), np.float64(squared_norm).tobytes()]))
    return digest.hexdigest()
