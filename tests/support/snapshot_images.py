"""Stage images for snapshot files."""

import numpy as np

from livestage.protocol.state import StateImage, describe_state
from livestage.storage.state_layout import StateLayout, TensorEntry, TensorKind


def create_image(prefix):
    tensors = {
        TensorEntry(TensorKind.WEIGHT, f"{prefix}.mask", "BOOL", (3,)): np.array([True, False, True]),
        TensorEntry(TensorKind.WEIGHT, f"{prefix}.weight", "F32", (1, 3), (f"{prefix}.tied",)): np.float32(
            [1, 2, 3]
        ),
        TensorEntry(TensorKind.WEIGHT, f"{prefix}.empty", "F32", (0,)): np.float32([]),
        TensorEntry(TensorKind.BUFFER, f"{prefix}.count", "I64", ()): np.int64(9),
        TensorEntry(TensorKind.OPTIMIZER, f"exp_avg/{prefix}.weight", "F32", (1, 3)): np.float32([4, 5, 6]),
    }
    layout = StateLayout(tensors)
    data = bytearray(layout.trailer_offset) + layout.encode_trailer('{"lr":0.1}')
    for entry, array in tensors.items():
        data[layout.ranges[entry]] = array.tobytes()
    return StateImage(describe_state(data), memoryview(data))


IMAGES = [create_image("0"), create_image("1")]
