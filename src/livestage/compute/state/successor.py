"""Selects one stage's part of a full-state export, from which a successor job starts."""

from collections.abc import Collection

from livestage.compute.state.image_values import BASELINE_KEY, COMPUTE_VERSION_KEY
from livestage.compute.state.resplit import Resplit, has_moved_attributes, has_one_schedule
from livestage.compute.state.revision_merge import RevisionContext
from livestage.compute.state.stage_state import StageState
from livestage.compute.state.upgrade import import_legacy_conversion
from livestage.compute.state.values import decode_values
from livestage.protocol.job import JobConfig
from livestage.protocol.state import StateImage
from livestage.storage.snapshots import SnapshotReader


def list_other_layers(config: JobConfig, stage: int) -> set[str]:
    """Return the `stage_layers` that only other stages have."""
    layers = config.stage_layers or ()
    return {name for other in layers for name in other if name not in layers[stage]}


def has_same_tensors(
    state: StageState, reader: SnapshotReader, stage: int, new_names: Collection[str] = ()
) -> bool:
    """The export may lack `new_names`."""
    stored = reader.list_module_tensors(stage)
    names = (name for entry in state.module_state.entries for name in (entry.name, *entry.aliases))
    return stored == [name for name in names if name in stored or name not in new_names]


def initialize_successor(
    state: StageState, config: JobConfig, context: RevisionContext, reader: SnapshotReader
) -> None:
    stored_values = [decode_values(reader.get_trailer(stage).values) for stage in range(reader.stage_count)]
    image = _read_image(state, config, context, reader)
    state.initialize_successor(image, reader.step or 0, has_one_schedule(stored_values))


def _read_image(
    state: StageState, config: JobConfig, context: RevisionContext, reader: SnapshotReader
) -> StateImage:
    stage, values = context.stage, decode_values(reader.get_trailer(0).values)
    other_layers = list_other_layers(config, stage)
    all_names = {name for index in range(reader.stage_count) for name in reader.list_module_tensors(index)}
    # `move_attributes_to_buffers` fills these.
    new_names = (
        set()
        if COMPUTE_VERSION_KEY in values
        else {entry.name for entry in state.module_state.buffers} - all_names
    )
    if (
        reader.stage_count == config.stage_count
        and has_same_tensors(state, reader, stage, new_names)
        and not has_moved_attributes(state, reader, stage, other_layers)
    ):
        return reader.read_image(stage)
    if BASELINE_KEY in values:
        # Only a new split starts in a later revision, and its command checks the names.
        return Resplit(
            state,
            reader,
            other_layers,
            allows_missing=context.number > 0,
            copies_schedule=config.has_conversion_fixes,
        ).create_image()
    image: StateImage = context.run_other_build(
        import_legacy_conversion().read_resplit_image, context, reader, other_layers
    )
    return image
