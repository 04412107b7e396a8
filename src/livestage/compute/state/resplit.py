"""Assembles one stage's image from a full-state snapshot that has another split into stages."""

from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple

from msgspec.structs import replace

from livestage.compute.state.resplit_attributes import AttributeMerger
from livestage.compute.state.stage_state import ATTRIBUTES_KEY, StageState
from livestage.compute.state.values import decode_values, encode_values
from livestage.compute.tensors import read_tensor_bytes
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.state import StateImage, describe_state
from livestage.storage.files import allocate_buffer
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import StateLayout, StateTrailer, TensorEntry, TensorKind, read_trailer


class _Source(NamedTuple):
    stage: int
    entry: TensorEntry


def create_resplit_image(
    state: StageState, reader: SnapshotReader, other_layers: Collection[str]
) -> StateImage:
    """Like `create_successor_image`. `other_layers` are the `stage_layers` that only other stages have."""
    trailers = [reader.get_trailer(stage) for stage in range(reader.stage_count)]
    stored_values = [decode_values(trailer.values) for trailer in trailers]
    sources = _locate_module_tensors(state, reader, trailers)
    names = {(source.stage, source.entry.name): entry.name for entry, source in sources.items()}
    values = _merge_optimizer_values(state, stored_values, names)
    for stage, trailer in enumerate(trailers):
        for entry in trailer.layout.entries:
            if entry.kind is TensorKind.OPTIMIZER and (name := _rename_state(names, stage, entry.name)):
                sources[replace(entry, name=name)] = _Source(stage, entry)
    attributes = AttributeMerger(state, other_layers)
    for stage, stored in enumerate(stored_values):
        attributes.add_stage(reader, stage, stored.get(ATTRIBUTES_KEY, []))
    if attributes.values:
        values[ATTRIBUTES_KEY] = attributes.values
    # An optimizer creates its tensors lazily, so those that the snapshot lacks keep their initial values.
    state.initialize(None)
    initial = state.image.data
    contents = {entry: initial[span] for entry, span in read_trailer(initial).layout.ranges.items()}
    for index, tensor in enumerate(attributes.tensors):
        contents[TensorEntry(TensorKind.ATTRIBUTE, str(index), "U8", (len(tensor),))] = read_tensor_bytes(
            tensor
        )
    layout = StateLayout(sorted(contents | sources, key=lambda entry: entry.kind is TensorKind.ATTRIBUTE))
    encoded = layout.encode_trailer(encode_values(state.reconfigure_values(values)))
    data = allocate_buffer(layout.trailer_offset + len(encoded))
    data[layout.trailer_offset :] = encoded
    for entry in contents.keys() - sources.keys():
        data[layout.ranges[entry]] = contents[entry]
    for stage in sorted({source.stage for source in sources.values()}):
        image = reader.read_image(stage)  # Unlike `read_tensor`, it checks the digest.
        for entry, source in sources.items():
            if source.stage == stage:
                data[layout.ranges[entry]] = image.data[trailers[stage].layout.ranges[source.entry]]
    return StateImage(describe_state(data), data)


def _locate_module_tensors(
    state: StageState, reader: SnapshotReader, trailers: Sequence[StateTrailer]
) -> dict[TensorEntry, _Source]:
    stored: dict[tuple[TensorKind, str], list[_Source]] = {}
    for stage, trailer in enumerate(trailers):
        for entry in trailer.layout.entries:
            for name in (entry.name, *entry.aliases):
                stored.setdefault((entry.kind, name), []).append(_Source(stage, entry))
    sources = {}
    for entry in state.module_state.entries:
        if not (copies := stored.get((entry.kind, entry.name))):
            raise InvalidInputError(f"initial_snapshot has no tensor {entry.name!r}")
        if (actual := _describe_entry(copies[0].entry)) != (expected := _describe_entry(entry)):
            raise InvalidInputError(f"initial_snapshot has the tensor {actual}, expected {expected}")
        if len(copies) > 1 and len({_read_tensor(reader, source) for source in copies}) > 1:
            raise InvalidInputError(
                f"buffer {entry.name!r} differs between the stages {[source.stage for source in copies]} of "
                "initial_snapshot; keep its split, or start from a weights-only export"
            )
        sources[entry] = copies[0]
    return sources


def _describe_entry(entry: TensorEntry) -> str:
    return f"{' = '.join(sorted((entry.name, *entry.aliases)))} of {entry.dtype} {list(entry.shape)}"


def _read_tensor(reader: SnapshotReader, source: _Source) -> bytes:
    data = memoryview(bytearray(source.entry.size))
    reader.read_tensor(source.entry, data, source.stage)
    return bytes(data)


def _rename_state(names: Mapping[tuple[int, str], str], stage: int, name: str) -> str | None:
    """Return the new form of `key/parameter`, or `None` if another stage gets the parameter."""
    key, _, parameter_name = name.partition("/")
    return f"{key}/{names[stage, parameter_name]}" if (stage, parameter_name) in names else None


def _merge_optimizer_values(
    state: StageState, stored_values: Sequence[dict[str, Any]], names: Mapping[tuple[int, str], str]
) -> dict[str, Any]:
    """All stages have made the same updates, so any of them has the schedule's position and history.

    A snapshot does not list a group's parameters, so each continues the one with the most equal settings.
    """
    values, source_stages = state.optimizer.get_values(), {stage for stage, _ in names}
    stages = sorted(range(len(stored_values)), key=lambda stage: stage not in source_stages)
    trained = [stored_values[stage] for stage in stages if stored_values[stage]["types"][0] != "NoneType"]
    if state.optimizer.optimizer is None or not trained:
        return values
    stored_groups = [group for stored in trained for group in stored["groups"]]
    return {
        "types": trained[0]["types"],
        "scheduler": trained[0]["scheduler"],
        "groups": [_select_group(group, stored_groups) for group in values["groups"]],
        "optimizer": {
            new_name: value
            for stage, stored in enumerate(stored_values)
            for name, value in stored["optimizer"].items()
            if (new_name := _rename_state(names, stage, name))
        },
    }


def _select_group(group: dict[str, Any], stored_groups: Sequence[dict[str, Any]]) -> dict[str, Any]:
    def encode_items(items: dict[str, Any]) -> set[str]:
        return {encode_values({key: value}) for key, value in items.items()}

    expected = encode_items(group)
    stored = max(stored_groups, key=lambda item: len(encode_items(item) & expected), default=group)
    return {key: value for key, value in stored.items() if key != "param_names"}
