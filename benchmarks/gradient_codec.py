"""Time the gradient codec on one stage of the reference job, and measure its error.

python benchmarks/gradient_codec.py [--cores 4] [--form avx2]

A holder encodes the whole gradient, adds four shards' pieces for a quarter of it, and decodes all of it.
"""

import argparse
import functools
import timeit

import numpy as np

from livestage.compute.numerics import _native, activate_profile
from livestage.compute.numerics.threads import run_parallel
from livestage.compute.step.gradient_codec import GradientCodec

SHARD_COUNT = 4
SLICE_COUNT = 24
SLICE_ELEMENTS = 26 << 17
DECODE_ELEMENTS = 1 << 17
REPEAT_COUNT = 9


def measure_milliseconds(function):
    durations = sorted(timeit.repeat(function, number=1, repeat=REPEAT_COUNT))
    return f"{durations[REPEAT_COUNT // 2] * 1000:.1f} ms (best {durations[0] * 1000:.1f})"


def measure_codec(codec, slices, core_count):
    pieces, sums = np.ones((2, SLICE_COUNT, codec.get_encoded_size(SLICE_ELEMENTS)), np.uint8)

    def encode_slices():
        for index, values in enumerate(slices):
            codec.encode(values, 0, index % SHARD_COUNT, pieces[index])

    def add_pieces():
        for index in range(0, SLICE_COUNT, SHARD_COUNT):
            codec.add(pieces[index : index + SHARD_COUNT], 0, SLICE_ELEMENTS, sums[index])

    def decode_part(part):
        output = np.empty(DECODE_ELEMENTS, np.float32)
        for payload in pieces.reshape(-1, codec.get_encoded_size(DECODE_ELEMENTS))[part::core_count]:
            codec.decode(payload, 0, output)

    def decode_slices():
        run_parallel([functools.partial(decode_part, part) for part in range(core_count)])

    durations = [
        f"{f.__name__} {measure_milliseconds(f)}" for f in (encode_slices, add_pieces, decode_slices)
    ]
    total, expected = np.empty(SLICE_ELEMENTS, np.float32), slices[:SHARD_COUNT].sum(0)
    codec.decode(sums[0], 0, total)
    error = np.square(total - expected).sum() / np.square(expected).sum()
    print(
        f"{codec.bits} bits: {pieces.size / 1e6:.1f} MB", *durations, f"squared error {error:.2g}", sep=", "
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--form", choices=_native.list_kernel_forms(), default=_native.list_kernel_forms()[0])
    options = parser.parse_args()
    activate_profile(options.cores)
    _native.select_kernel_form(options.form)
    slices = np.random.default_rng(0).standard_normal((SLICE_COUNT, SLICE_ELEMENTS), np.float32)
    print("Reading the gradient:", measure_milliseconds(lambda: run_parallel([row.max for row in slices])))
    for bits in (32, 8, 4, 2):
        measure_codec(GradientCodec(bits, 0), slices, options.cores)


if __name__ == "__main__":
    main()
