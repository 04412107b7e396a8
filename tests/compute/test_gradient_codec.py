"""The encoding of gradients between shards."""

import numpy as np
import pytest

from livestage.compute.step.gradient_codec import GradientCodec


@pytest.mark.parametrize(("bits", "max_error"), [(32, 1e-6), (8, 0.02), (4, 0.3), (2, 2.0)])
def test_sum_of_pieces_approximates_the_sum_and_reports_its_norm(bits, max_error):
    codec, shards = GradientCodec(bits, 1), np.random.default_rng(0).standard_normal((4, 1000), np.float32)
    *pieces, output = (memoryview(bytearray(codec.get_encoded_size(1000))) for _ in range(5))
    for shard, piece in enumerate(pieces):
        codec.encode(shards[shard], 128, shard, piece)
    squared_norm, total = codec.add(pieces, 128, 1000, output), np.empty(1000, np.float32)
    codec.decode(output, 128, total)
    assert np.linalg.norm(total - shards.sum(0)) < max_error * np.linalg.norm(shards.sum(0))
    assert squared_norm == pytest.approx(np.square(total).sum(), rel=1e-5)
