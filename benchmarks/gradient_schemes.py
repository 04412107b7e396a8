"""Compare the error and bias of gradient encodings in NumPy: `python -m benchmarks.gradient_schemes`.

Four shards are encoded, added and encoded again. Both figures are relative to the exact sum's squared norm.
"""

from functools import partial

import numpy as np

from tests.numerics.codec_reference import LEVELS, apply_hadamard

SHARD_COUNT, BLOCK_COUNT, TRIAL_COUNT = 4, 64, 200
HADAMARD = apply_hadamard(np.eye(64)) / 8


def round_stochastically(blocks, bits, shard):
    """Use all 2^bits levels, equally spaced between the largest magnitude and its negative."""
    maxima = np.abs(blocks).max(-1, keepdims=True)
    spacing = 2 * maxima / (2**bits - 1)
    offsets = np.random.default_rng(shard).random(blocks.shape)
    return np.floor((blocks + maxima) / spacing + offsets) * spacing - maxima


def rotate_and_round(blocks, bits, shard, round_count, shares_rotation=False):
    all_signs = np.random.default_rng(0 if shares_rotation else shard).choice(
        [-1, 1], (round_count, *blocks.shape)
    )
    for signs in all_signs:
        blocks = (blocks * signs) @ HADAMARD
    levels, squares = LEVELS[bits], np.square(blocks).sum(-1, keepdims=True)
    indexes = np.searchsorted((levels[1:] + levels[:-1]) / 2, np.abs(blocks) / np.sqrt(squares / 64))
    rounded = np.copysign(levels[indexes], blocks)
    blocks = rounded * squares / (rounded * blocks).sum(-1, keepdims=True)
    for signs in all_signs[::-1]:
        blocks = (blocks @ HADAMARD) * signs
    return blocks


SCHEMES = {
    "stochastic rounding": round_stochastically,
    "one round": partial(rotate_and_round, round_count=1),
    "two rounds, one rotation for all": partial(rotate_and_round, round_count=2, shares_rotation=True),
    "two rounds (the codec)": partial(rotate_and_round, round_count=2),
}


def main():
    normal = np.random.default_rng(99).standard_normal((SHARD_COUNT, 1, BLOCK_COUNT, 64))
    gradients = {
        "normal": normal,
        "equal shards": normal[[0] * SHARD_COUNT],
        "one large element": normal * np.r_[30, np.ones(63)],
        "one large shard": normal * np.r_[10, np.ones(SHARD_COUNT - 1)][:, None, None, None],
    }
    print("bits, scheme:", " | ".join(gradients), "(squared error / squared bias)")
    for bits in (2, 4):
        for name, quantize in SCHEMES.items():
            cells = []
            for shards in gradients.values():
                trials, expected = shards.repeat(TRIAL_COUNT, 1), shards.sum(0)
                total = sum(quantize(blocks, bits, shard) for shard, blocks in enumerate(trials))
                errors = (quantize(total, bits, SHARD_COUNT) - expected) / np.sqrt(np.square(expected).mean())
                bias = np.square(errors.mean(0)).mean() - errors.var(0, ddof=1).mean() / TRIAL_COUNT
                cells.append(f"{np.square(errors).mean():.3f} / {bias:z.4f}")
            print(f"{bits}, {name}:", " | ".join(cells))


if __name__ == "__main__":
    main()
