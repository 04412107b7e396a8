"""A new split moves the tensors and trains nothing, so its images stay those of the last update's revision.

A holder loads them as it does after any other update, and the new revision applies from its first step.
"""

import torch
from msgspec.structs import replace

from livestage.compute.state.baseline import Baseline, compute_tensor_digest
from livestage.compute.state.image_values import BASELINE_KEY, REVISION_KEY
from livestage.compute.state.images import ImageBuffer
from livestage.compute.state.stage_state import StageState
from livestage.compute.state.values import ExactValues, decode_values, encode_values
from livestage.compute.tensors import read_tensor_bytes, view_as_bytes
from livestage.protocol.state import StateImage
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import UNTRAINED_TENSORS_KEY, TensorEntry, TensorKind, read_trailer


def create_split_image(state: StageState, reader: SnapshotReader, stage: int) -> StateImage:
    """Return the version that `state` has converted from `reader`, with the export's revision and buffers."""
    trailer, buffers = read_trailer(state.image.data), _read_replaced_buffers(state, reader, stage)
    values, layout = decode_values(trailer.values), trailer.layout
    baseline = Baseline.decode(values[BASELINE_KEY])
    digests = {entry.name: compute_tensor_digest(buffer) for entry, buffer in buffers.items()}
    values[BASELINE_KEY] = replace(baseline, buffers=baseline.buffers | digests).encode()
    values[REVISION_KEY] = decode_values(reader.get_trailer(0).values).get(REVISION_KEY, 0)
    names = {entry.name for entry in layout.entries if entry.kind is TensorKind.WEIGHT}
    if reader.has_untrained_tensors or names.difference(reader.tensor_names):
        values[UNTRAINED_TENSORS_KEY] = 1
    values["optimizer"] = ExactValues(values["optimizer"])
    encoded = layout.encode_trailer(encode_values(values))
    target = ImageBuffer.allocate(layout, layout.trailer_offset + len(encoded))
    target.memory[: layout.trailer_offset] = state.image.data[: layout.trailer_offset]
    target.write_trailer(encoded)
    for entry, buffer in buffers.items():
        target.get_tensor(entry).copy_(buffer)
    return target.publish({})


def _read_replaced_buffers(
    state: StageState, reader: SnapshotReader, stage: int
) -> dict[TensorEntry, torch.Tensor]:
    """Return the export's values of the buffers that the conversion has built anew."""
    # Stages can have their own copies of a buffer only if they keep their tensors.
    sources = {
        (entry.kind, name): (index, entry)
        for index in sorted(range(reader.stage_count), key=lambda index: index == stage)
        for entry in reader.get_trailer(index).layout.entries
        for name in (entry.name, *entry.aliases)
    }
    buffers = {}
    for entry, converted in state.module_state.get_buffers().items():
        if (source := sources.get((entry.kind, entry.name))) is not None:
            stored = torch.empty(converted.shape, dtype=converted.dtype)
            reader.read_tensor(source[1], read_tensor_bytes(stored), source[0])
            if not torch.equal(view_as_bytes(stored), view_as_bytes(converted)):
                buffers[entry] = stored
    return buffers
