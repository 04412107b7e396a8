"""Stage images for exports."""

import functools
import random

from livestage.protocol.state import StateImage, describe_state
from livestage.storage.state_layout import StateLayout, TensorEntry, TensorKind

STAGE_COUNT = 3


@functools.lru_cache(64)
def create_image(stage, version):
    """Stage 1 has a trailer of several chunks."""
    entries = [
        TensorEntry(TensorKind.WEIGHT, f"{stage}.weight", "F32", (100, 201), (f"{stage}.tied",)),
        TensorEntry(TensorKind.WEIGHT, f"{stage}.empty", "F32", (0,)),
        TensorEntry(TensorKind.WEIGHT, f"{stage}.mask", "U8", (7,)),
        TensorEntry(TensorKind.WEIGHT, f"{stage}.count", "I64", ()),
        TensorEntry(TensorKind.OPTIMIZER, f"exp_avg/{stage}.weight", "F32", (400, 201)),
    ]
    layout = StateLayout(entries)
    trailer = layout.encode_trailer("x" * (40_000 if stage == 1 else 10))
    data = memoryview(bytearray(layout.trailer_offset) + trailer)
    for entry, byte_range in layout.ranges.items():
        data[byte_range] = random.Random(f"{entry.name} {version}").randbytes(entry.size)
    return StateImage(describe_state(data), data)
