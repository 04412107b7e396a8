"""Version 0 of a job that starts from a full-state export.

It has the export's tensors and schedule position, and the hyperparameters and schedule of the new job.
"""

from livestage.compute.state.values import decode_values, encode_values
from livestage.legacy.state.stage_state import LegacyStageState
from livestage.protocol.state import StateImage, describe_state
from livestage.storage.files import allocate_buffer
from livestage.storage.state_layout import read_trailer


def create_successor_image(state: LegacyStageState, image: StateImage) -> StateImage:
    """For a job without `compute_version`. `state` is newly built, and must load an image afterwards."""
    trailer = read_trailer(image.data)
    values = state.reconfigure_values(decode_values(trailer.values))
    if (text := encode_values(values)) == trailer.values:
        return image
    offset, encoded = trailer.layout.trailer_offset, trailer.layout.encode_trailer(text)
    data = allocate_buffer(offset + len(encoded))
    data[:offset], data[offset:] = image.data[:offset], encoded
    return StateImage(describe_state(data), data)
