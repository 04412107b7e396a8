"""Continues a state that another revision or job wrote.

What differs between the two newly built stages takes effect, and everything else continues. The exceptions
are what the build draws at random and arrays that steps have changed, which continue as the weights do.
"""

import functools
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch
from msgspec.structs import replace

from livestage.compute.guards.global_variables import GlobalVariables
from livestage.compute.state.attribute_values import DISCARDED, decode_attribute, encode_attribute
from livestage.compute.state.attributes import AttributeState, StoredAttributes
from livestage.compute.state.baseline import (
    AttributeKey,
    Baseline,
    Description,
    InitialValues,
    compute_tensor_digest,
    list_stored_prefixes,
)
from livestage.compute.state.groups import (
    SCHEDULER_KEY,
    merge_group,
    merge_groups,
)
from livestage.compute.state.image_values import BASELINE_KEY, REGROUPED_KEY, UNSCHEDULED_KEY
from livestage.compute.state.images import ImageBuffer
from livestage.compute.state.module_state import ModuleState
from livestage.compute.state.object_graph import SCHEDULE_ROOTS, SCHEDULER_ROOT, ContainerNode, list_items
from livestage.compute.state.optimizer import StageOptimizer
from livestage.compute.state.schedule import Schedule
from livestage.compute.state.upgrade import contains_tensor
from livestage.compute.state.values import are_values_equal, decode_values
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig, LegacyRevision
from livestage.protocol.revisions import apply_patch
from livestage.storage.state_layout import TensorEntry


class NewBuild(NamedTuple):
    initial: InitialValues
    buffers: Mapping[TensorEntry, torch.Tensor]


@dataclass(frozen=True)
class RevisionContext:
    number: int
    stage: int
    legacy_revision: LegacyRevision | None
    build_variant: Callable[[JobConfig], NewBuild]
    """Builds the stage once more, without an effect on the first build."""
    run_other_build: Callable[..., Any]
    """Calls a function of the configuration and further arguments, and undoes its effect on globals."""
    initial_options_patch: dict[str, Any] | None
    """`JobManifest.initial_options_patch`."""
    has_constant_buffers: bool
    """The built-in forecaster's buffer records the option with which the last update was trained."""


class Differences(NamedTuple):
    buffers: Mapping[TensorEntry, torch.Tensor]
    """The new values of the buffers that do not continue."""
    attributes: StoredAttributes
    """Those that continue."""
    old_settings: dict[str, Any]
    unscheduled_keys: set[str]


def create_random_attribute_error(path: str) -> InvalidInputError:
    return InvalidInputError(
        f"attribute {path} is drawn at random when the stage is built, and the stored state was "
        "trained with other values; keep the seed, the split and the list of layers"
    )


class RevisionMerge:
    def __init__(
        self,
        config: JobConfig,
        context: RevisionContext,
        module_state: ModuleState,
        optimizer: StageOptimizer,
        attributes: AttributeState,
        initial: InitialValues,
        global_variables: GlobalVariables,
    ) -> None:
        self._config, self._context, self._module_state = config, context, module_state
        self._optimizer, self._attributes, self._initial = optimizer, attributes, initial
        self._schedule = Schedule(
            optimizer, attributes, module_state, global_variables.generators, config.has_schedule_fixes
        )
        self._settings = decode_values(initial.create_baseline().settings)
        # A further build is slow, and the switch to a revision repeats what its trial asked for.
        self._describe_variant = functools.cache(self._build_variant_baseline)
        self.get_new_buffers = functools.cache(self._build_buffers)
        graph = attributes.graph
        values = [item for group in optimizer.groups for item in group.values()]
        ids = set(map(id, [*optimizer.groups, *filter(torch.is_tensor, values)]))
        self.group_paths = {path for path, node in graph.nodes.items() if id(node.target) in ids}
        """Their values are merged by key, from the image's `groups`."""

    def find_differences(
        self,
        image: ImageBuffer,
        values: dict[str, Any],
        stored: StoredAttributes,
        revision_number: int | None,
    ) -> Differences:
        """`revision_number` is that of the image, or `None` for another job's."""
        stored = self._select_attributes(stored)
        keys = tuple((path, name) for path, name, _ in stored.values)
        old, unscheduled_keys = self._find_baseline(values, keys, revision_number)
        new = self._initial.create_baseline(keys)
        self._check_constants(old, new, keys)
        old_attributes, new_attributes = old.index_attributes(), new.index_attributes()
        buffer_names = self._find_changed_buffers(image, old, new)
        changed_keys = {key for key, item in new_attributes.items() if old_attributes.get(key, item) != item}
        # Another seed, split or list of layers gives other draws, although no setting differs.
        if (buffer_names or changed_keys) and (revision_number is None or old.layers != new.layers):
            other = self._describe_variant(keys)
            other_attributes = other.index_attributes()
            buffer_names = {name for name in buffer_names if other.buffers.get(name) == new.buffers[name]}
            changed_keys = {key for key in changed_keys if other_attributes.get(key) == new_attributes[key]}
        buffers = self.get_new_buffers(frozenset(buffer_names)) if buffer_names else {}
        attributes = self._merge_attributes(stored, {key: old_attributes[key] for key in changed_keys})
        return Differences(buffers, attributes, decode_values(old.settings), unscheduled_keys)

    def _check_constants(self, old: Baseline, new: Baseline, keys: tuple[AttributeKey, ...]) -> None:
        """Refuse new draws for an attribute that the image lacks, unless `build_version` asks for them."""
        if (old.seed, old.layers) == (new.seed, new.layers) or old.build_version != new.build_version:
            return
        prefixes = list_stored_prefixes(keys)
        for path, digest in new.constants.items():
            if (
                old.constants.get(path, digest) != digest
                and not f"{path}.".startswith(prefixes)
                and self._describe_variant(keys).constants.get(path) != digest
            ):
                raise create_random_attribute_error(path)

    def _select_attributes(self, stored: StoredAttributes) -> StoredAttributes:
        """The new code may lack an object of the old one."""
        nodes = self._attributes.graph.nodes
        for path, _, data in stored.values:
            if path not in nodes and path.startswith("optimizer") and contains_tensor(data):
                raise InvalidInputError(
                    f"the stored state has the optimizer tensors {path}, which the model lacks; "
                    "keep that name, or start a new job from a weights-only export"
                )
        values = [item for item in stored.values if item[0] in nodes and item[0] not in self.group_paths]
        return StoredAttributes(values, stored.tensors)

    def _find_baseline(
        self, values: dict[str, Any], keys: tuple[AttributeKey, ...], revision_number: int | None
    ) -> tuple[Baseline, set[str]]:
        return Baseline.decode(values[BASELINE_KEY]), set(values[UNSCHEDULED_KEY])

    def add_stale_buffers(self, image: ImageBuffer, values: dict[str, Any]) -> None:
        """No update of release 5548648 replaced a buffer. Record those that still have their first values."""
        if not (patch := self._context.initial_options_patch) or not self._module_state.buffers:
            return
        try:
            config = replace(self._config, options=apply_patch(self._config.options, patch))
            digests = self._context.build_variant(config).initial.create_baseline().buffers
        except InvalidInputError:  # The code no longer accepts the first options.
            return
        old = Baseline.decode(values[BASELINE_KEY])
        stale = {
            entry.name: digest
            for entry in image.layout.entries
            if (digest := digests.get(entry.name))
            and digest != old.buffers.get(entry.name)
            and digest == compute_tensor_digest(image.get_tensor(entry))
        }
        if stale:  # With other `layers`, a random buffer continues.
            values[BASELINE_KEY] = replace(old, layers="", buffers=old.buffers | stale).encode()

    def _build_variant_baseline(self, keys: tuple[AttributeKey, ...]) -> Baseline:
        """Describe a build with another seed."""
        config = replace(self._config, seed=self._config.seed + 1, uses_import_seeds=False)
        return self._context.build_variant(config).initial.create_baseline(keys)

    def _build_buffers(self, names: frozenset[str]) -> dict[TensorEntry, torch.Tensor]:
        buffers = self._context.build_variant(self._config).buffers
        return {entry: value for entry, value in buffers.items() if entry.name in names}

    def _find_changed_buffers(self, image: ImageBuffer, old: Baseline, new: Baseline) -> set[str]:
        entries, names = {(entry.kind, entry.name): entry for entry in image.layout.entries}, set()
        for entry in self._module_state.buffers:
            tensor, digest = image.get_tensor(entries[entry.kind, entry.name]), old.buffers.get(entry.name)
            is_changed = digest is not None and new.buffers.get(entry.name, digest) != digest
            if is_changed and (tensor.numel() == 1 or compute_tensor_digest(tensor) == digest):
                names.add(entry.name)
        return names

    def _merge_attributes(
        self, stored: StoredAttributes, differences: Mapping[AttributeKey, Description]
    ) -> StoredAttributes:
        graph, values, tensors = self._attributes.graph, [], list(stored.tensors)
        self._attributes.restore(StoredAttributes())
        for path, name, data in stored.values:
            old, new = differences.get((path, name)), self._initial.describe_attribute(path, name)
            is_content = name is None and isinstance(graph.nodes[path], ContainerNode)
            if old is not None and not (isinstance(old, dict) and isinstance(new, dict)):
                continue
            try:
                value = decode_attribute(data, graph, tensors)
            except KeyError as error:
                if path.startswith(SCHEDULER_ROOT):
                    continue
                raise InvalidInputError(
                    f"the stored attribute {path}{f'.{name}' if name else ''} refers to {error.args[0]}, "
                    "which the model lacks; keep that name, or start a new job from a weights-only export"
                ) from None
            if isinstance(old, dict) and isinstance(new, dict) and value is not DISCARDED:
                items = dict(zip(value[::2], value[1::2], strict=True)) if is_content else value
                if not isinstance(items, dict):
                    continue
                changed_keys = {key for key in old | new if old.get(key) != new.get(key)}
                merge_group(items, self._initial.get_value(path, name), changed_keys)
                data = encode_attribute(list_items(items) if is_content else items, graph, tensors)
            values.append([path, name, data])
        return StoredAttributes(values, tensors)

    def apply_differences(
        self, differences: Differences, values: dict[str, Any], update_count: int
    ) -> set[str]:
        """Set the attributes, the groups and the scheduler. Return the unscheduled keys that remain.

        A schedule that is a function of the position is recomputed, since its code may have changed.
        """
        optimizer, (_, continued, old_settings, unscheduled_keys) = self._optimizer, differences
        has_history = self._is_schedule_unchanged(values, old_settings) or not self._recompute_schedule(
            values, continued, SCHEDULER_KEY in unscheduled_keys, update_count
        )
        if has_history:
            self._schedule.restore_version(self._schedule.initial)
            self._attributes.restore(continued)
            self._continue_scheduler(values["scheduler"], old_settings["scheduler"])
        else:
            unscheduled_keys = unscheduled_keys - {SCHEDULER_KEY}
        continued_keys = merge_groups(
            optimizer.groups,
            self._settings["groups"],
            values["groups"],
            old_settings["groups"],
            None if has_history else unscheduled_keys,
            is_regrouped=REGROUPED_KEY in values,
            other_indices=[
                index for index, is_own in enumerate(optimizer.list_group_ownership()) if not is_own
            ],
        )
        return unscheduled_keys & {*continued_keys, SCHEDULER_KEY}

    def _is_schedule_unchanged(self, values: dict[str, Any], old_settings: dict[str, Any]) -> bool:
        """Recomputing the schedule of a job that has run for months takes seconds."""
        return (
            REGROUPED_KEY not in values
            and self._optimizer.has_pytorch_schedule
            and values["types"] == self._optimizer.get_type_names()
            and are_values_equal(old_settings, self._settings)
        )

    def _recompute_schedule(
        self, values: dict[str, Any], continued: StoredAttributes, is_edited: bool, update_count: int
    ) -> bool:
        """Return `False`, with the attributes in any state, if the stored scheduler must continue instead."""
        advanced = self._schedule.advance_scheduler(update_count)
        others = StoredAttributes(
            [item for item in continued.values if not item[0].startswith(SCHEDULER_ROOT)], continued.tensors
        )
        changed_paths = {path for path, _, _ in advanced.changes.values} - self.group_paths
        if (
            self._optimizer.scheduler is not None
            and values["types"] == self._optimizer.get_type_names()
            and (
                is_edited
                or not advanced.is_deterministic
                or not all(path.startswith(SCHEDULE_ROOTS) for path in changed_paths)
                or self._schedule.depends_on(others, update_count)
            )
        ):
            return False
        self._schedule.restore_version(advanced)
        self._attributes.restore(others, advanced.changes)
        return True

    def _continue_scheduler(self, stored: Mapping[str, Any], old: Mapping[str, Any]) -> None:
        """Load what the attributes lack, as those of another split do."""
        scheduler, new = self._optimizer.scheduler, self._settings["scheduler"]
        if scheduler is None:
            return
        current = scheduler.state_dict()
        updates = {
            key: value
            for key, value in stored.items()
            if are_values_equal(old.get(key), new.get(key)) and not are_values_equal(value, current.get(key))
        }
        if updates:
            scheduler.load_state_dict(current | updates)
