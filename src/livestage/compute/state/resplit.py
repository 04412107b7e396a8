"""Assembles one stage's image from a full-state snapshot that has another split into stages."""

from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple

from msgspec.structs import replace

from livestage.compute.state.baseline import Baseline
from livestage.compute.state.groups import omit_members
from livestage.compute.state.image_values import (
    ATTRIBUTES_KEY,
    BASELINE_KEY,
    COMPUTE_VERSION_KEY,
    EMPTY_OPTIMIZER_KEY,
    REGROUPED_KEY,
    SCHEDULE_RANK_KEY,
    UNSCHEDULED_KEY,
    UPDATE_COUNT_KEY,
    has_schedule,
)
from livestage.compute.state.object_graph import GROUPS_ROOT, SCHEDULE_ROOTS
from livestage.compute.state.resplit_attributes import AttributeMerger
from livestage.compute.state.stage_state import StageState
from livestage.compute.state.values import ExactValues, are_values_equal, decode_values, encode_values
from livestage.compute.tensors import read_tensor_bytes
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import COMPUTE_VERSION
from livestage.protocol.state import StateImage, describe_state
from livestage.storage.files import allocate_buffer
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import StateLayout, StateTrailer, TensorEntry, TensorKind, read_trailer


class _Source(NamedTuple):
    stage: int
    entry: TensorEntry


def has_one_schedule(stored_values: Sequence[dict[str, Any]]) -> bool:
    """Return whether the stages of an export agree, as the schedule rule makes them."""
    schedules = [[*map(omit_members, stored["groups"]), stored["scheduler"]] for stored in stored_values]
    return all(
        COMPUTE_VERSION_KEY in stored
        and has_schedule(stored)
        and SCHEDULE_RANK_KEY not in stored
        and are_values_equal(schedule, schedules[0])
        for stored, schedule in zip(stored_values, schedules, strict=True)
    )


class Resplit:
    """Creates the argument of `StageState.initialize_successor`."""

    def __init__(
        self,
        state: StageState,
        reader: SnapshotReader,
        other_layers: Collection[str],
        allows_missing: bool = False,
        copies_schedule: bool = False,
    ) -> None:
        """`other_layers` are the `stage_layers` that only other stages have. With `allows_missing`, a
        tensor that the snapshot lacks keeps its built value. `copies_schedule` is false for earlier releases.
        """
        self._state, self._reader = state, reader
        self._trailers = [reader.get_trailer(stage) for stage in range(reader.stage_count)]
        self._stored_values = [decode_values(trailer.values) for trailer in self._trailers]
        self._sources = _locate_module_tensors(state, reader, self._trailers, allows_missing)
        self._names = {
            (source.stage, source.entry.name): entry.name for entry, source in self._sources.items()
        }
        self._attributes = AttributeMerger(state, other_layers)
        self._is_current = COMPUTE_VERSION_KEY in self._stored_values[0]
        self._has_one_schedule = has_one_schedule(self._stored_values)
        self._copies_schedule = copies_schedule and self._has_one_schedule

    def create_image(self) -> StateImage:
        state, reader, trailers, sources = self._state, self._reader, self._trailers, self._sources
        values, attributes = self._merge_values(), self._attributes
        for stage, trailer in enumerate(trailers):
            for entry in trailer.layout.entries:
                if entry.kind is TensorKind.OPTIMIZER and (
                    name := _rename_state(self._names, stage, entry.name)
                ):
                    sources[replace(entry, name=name)] = _Source(stage, entry)
        for stage, stored in enumerate(self._stored_values):
            items = [
                [path, name, data]
                for path, name, data in stored.get(ATTRIBUTES_KEY, [])
                # A container, such as a wrapped optimizer's `state`, may have the frozen parameters' moments.
                if not _is_of_empty_optimizer(stored, path)
                or (path.startswith("optimizer") and isinstance(data, list))
            ]
            items = [item for item in items if not self._is_merged_by_value(item[0])]
            attributes.add_stage(reader, stage, items)
        if self._copies_schedule:
            attributes.values += self._list_schedule_attributes()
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
        encoded = layout.encode_trailer(self._encode_values(values))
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

    def _list_schedule_attributes(self) -> list[Any]:
        """A stage that keeps its image has these, and the schedule rule compares their stored form."""
        return [
            [path, name, data]
            for stored in self._select_trained_stages()
            for path, name, data in stored.get(ATTRIBUTES_KEY, [])
            if self._is_merged_by_value(path)
            and path in self._state.attributes.graph.nodes
            and not self._state.schedule_exchange.refers_to_stage(data)
        ]

    def _encode_values(self, values: dict[str, Any]) -> str:
        return encode_values(values)

    def _merge_values(self) -> dict[str, Any]:
        return self._merge_optimizer_values() | self._merge_baselines()

    def _is_merged_by_value(self, path: str) -> bool:
        """The groups and the scheduler's lists differ by stage, and are among the image's values too."""
        if path.startswith(GROUPS_ROOT) and path.endswith("['params']"):
            raise InvalidInputError(
                f"steps have changed the optimizer's {path} in initial_snapshot; "
                "keep its split, or start from a weights-only export"
            )
        return path in self._state.merge.group_paths or (
            path.startswith(SCHEDULE_ROOTS) and not path.endswith("(closure)")
        )

    def _select_trained_stages(self) -> list[dict[str, Any]]:
        """Any stage that trains has the schedule's position and history. An empty optimizer may lack them."""
        stages = {stage for stage, stored in enumerate(self._stored_values) if has_schedule(stored)}
        selected = sorted(stages & {stage for stage, _ in self._names}) or sorted(stages)[:1]
        selected = selected[:1] if self._has_one_schedule else selected
        return (
            []
            if self._state.optimizer.optimizer is None
            else [self._stored_values[stage] for stage in selected]
        )

    def _merge_baselines(self) -> dict[str, Any]:
        state, stored_values, attributes = self._state, self._stored_values, self._attributes
        trained = self._select_trained_stages()
        baselines = [Baseline.decode(stored[BASELINE_KEY]) for stored in stored_values]
        settings = [decode_values(Baseline.decode(stored[BASELINE_KEY]).settings) for stored in trained]
        groups = [group for item in settings for group in item["groups"]]
        constants = [pair for item in baselines for pair in item.constants.items()]
        baseline = Baseline(
            layers="",
            settings=encode_values(settings[0] | {"groups": groups})
            if trained
            else state.initial.create_baseline().settings,
            buffers={name: digest for item in reversed(baselines) for name, digest in item.buffers.items()},
            attributes=[
                (own_path, name, description)
                for stored, item in zip(stored_values, baselines, strict=True)
                for path, name, description in item.attributes
                if (own_path := attributes.find_path(path)) and not _is_of_empty_optimizer(stored, path)
            ],
            constants={
                own_path: digest
                # A layer's own stage has the shorter path. The others reach their copies through `_root`.
                for path, digest in sorted(constants, key=lambda item: -len(item[0]))
                if (own_path := attributes.find_path(path))
            },
            build_version=baselines[0].build_version,
        )
        return (
            {
                BASELINE_KEY: baseline.encode(),
                UNSCHEDULED_KEY: sorted({key for stored in trained for key in stored[UNSCHEDULED_KEY]}),
                UPDATE_COUNT_KEY: (trained or stored_values)[0][UPDATE_COUNT_KEY],
            }
            | ({COMPUTE_VERSION_KEY: COMPUTE_VERSION} if self._is_current else {})
            | ({} if self._has_one_schedule else {REGROUPED_KEY: True})
        )

    def _merge_optimizer_values(self) -> dict[str, Any]:
        optimizer = self._state.optimizer
        values, trained = optimizer.get_values(), self._select_trained_stages()
        if not trained:
            return values
        state_values = {
            new_name: value
            for stage, stored in enumerate(self._stored_values)
            for name, value in stored["optimizer"].items()
            if (new_name := _rename_state(self._names, stage, name))
        }
        # The class of an empty optimizer may differ, as `create_optimizer` may choose it from the parameters.
        optimizer_type = (values if optimizer.has_empty_optimizer() else trained[0])["types"][0]
        return {
            "types": [optimizer_type, trained[0]["types"][1]],
            "scheduler": trained[0]["scheduler"],
            "groups": [group for stored in trained for group in stored["groups"]],
            "optimizer": ExactValues(state_values),
        }


def has_moved_attributes(
    state: StageState, reader: SnapshotReader, stage: int, other_layers: Collection[str]
) -> bool:
    """Return whether `stage` has got a layer with attributes, or has another path for one."""
    values = [decode_values(reader.get_trailer(index).values) for index in range(reader.stage_count)]
    if BASELINE_KEY in values[stage] and (
        Baseline.decode(values[stage][BASELINE_KEY]).layers == state.initial.create_baseline().layers
    ):
        return False
    merger = AttributeMerger(state, other_layers)
    own_paths = {item[0] for item in values[stage].get(ATTRIBUTES_KEY, [])}
    paths = {item[0] for stored in values for item in stored.get(ATTRIBUTES_KEY, [])}
    return any(
        merger.find_path(path) not in (None, *own_paths) for path in paths if path.startswith("stage.")
    )


def _is_of_empty_optimizer(stored: Mapping[str, Any], path: str) -> bool:
    """The trained stages supply these attributes. A hook may keep values of its own stage."""
    is_of_optimizer = path.startswith(("optimizer", *SCHEDULE_ROOTS)) and "_hooks" not in path
    return is_of_optimizer and EMPTY_OPTIMIZER_KEY in stored


def _locate_module_tensors(
    state: StageState, reader: SnapshotReader, trailers: Sequence[StateTrailer], allows_missing: bool
) -> dict[TensorEntry, _Source]:
    stored: dict[tuple[TensorKind, str], list[_Source]] = {}
    for stage, trailer in enumerate(trailers):
        for entry in trailer.layout.entries:
            for name in (entry.name, *entry.aliases):
                stored.setdefault((entry.kind, name), []).append(_Source(stage, entry))
    sources = {}
    for entry in state.module_state.entries:
        if not (copies := stored.get((entry.kind, entry.name))):
            if allows_missing:
                continue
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
