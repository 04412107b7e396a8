"""Plain attributes that model code changes, such as counters, caches and generators, as part of the state.

A version stores how the objects differ from newly built ones. After each step they are set from the
stored form, so a holder that has run for a year and one that just loaded the image have the same objects.

An attribute that a step overwrites without having read it, such as the last attention map, need not be
state. If it is discarded, a later step that reads it first is refused.
"""

import contextlib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import torch

from livestage.compute.guards.attribute_access import intercept_attributes, observe_attributes
from livestage.compute.state.attribute_values import (
    DISCARDED,
    MAX_ATTRIBUTE_CHARACTERS,
    Identities,
    UnsupportedValueError,
    WriteOnlyList,
    create_growth_error,
    decode_attribute,
    encode_attribute,
    label_shared_objects,
)
from livestage.compute.state.module_state import ModuleState
from livestage.compute.state.object_graph import (
    MISSING,
    SCHEDULE_ROOTS,
    SCHEDULER_ROOT,
    BufferNode,
    Change,
    ContainerNode,
    NamespaceNode,
    Node,
    ObjectGraph,
    get_user_package,
)
from livestage.compute.state.values import encode_values
from livestage.compute.tensors import read_tensor_bytes
from livestage.protocol.digests import compute_stream_digest
from livestage.protocol.errors import InvalidInputError


class _TrackedObject(NamedTuple):
    node: NamespaceNode
    reads: dict[str, Any]
    """Each attribute's value when it was first read."""
    overwritten_names: set[str]
    """The attributes that were assigned before any read."""

    def record_read(self, name: str) -> None:
        if (value := self.node.namespace.get(name, MISSING)) is DISCARDED:
            raise InvalidInputError(
                f"{self.node.path}.{name} was read, but it is not part of the state, because the step "
                "that wrote it did not read it first; keep it in a buffer"
            )
        self.reads[name] = value

    def record_write(self, name: str) -> None:
        if name not in self.reads:
            self.overwritten_names.add(name)


@dataclass(frozen=True)
class StoredAttributes:
    values: list[Any] = field(default_factory=list)
    """Each item is a node's path, the attribute's name or `None`, and the encoded value."""
    tensors: Sequence[torch.Tensor] = ()
    input_paths: frozenset[str] = frozenset()
    """After `capture`, the attributes that the step may have read before it wrote them."""

    def get_carried_values(self) -> dict[str, Any]:
        """Omits the parameter groups and the scheduler."""
        return {
            path if name is None else f"{path}.{name}": data
            for path, name, data in self.values
            if data != ["discarded"] and not path.startswith(SCHEDULE_ROOTS)
        }


class AttributeState:
    def __init__(self, graph: ObjectGraph, module_state: ModuleState | None = None) -> None:
        """With `module_state`, references to one object stay so, also if that object is or was a buffer."""
        self.graph = graph
        self._module_state = module_state
        buffer_ids = set(map(id, module_state.buffers.values())) if module_state else set()
        self._buffer_references = [
            (node, name)
            for node in graph.nodes.values()
            if not isinstance(node, BufferNode)
            for name, value in (
                node.initial if isinstance(node, NamespaceNode) else {None: node.initial}
            ).items()
            if _refers_to_any(node, value, buffer_ids)
        ]
        self._restored_references: dict[tuple[int, str], Any] = {}
        """By the id of its namespace and its name, each of those attributes as the version has it."""
        self._carried: set[tuple[str, str | None]] = set()
        self._tracked: dict[int, _TrackedObject] = {}
        for node in graph.nodes.values():
            if isinstance(node, NamespaceNode) and get_user_package(type(node.target)) is not None:
                intercept_attributes(type(node.target))
                self._tracked[id(node.target)] = _TrackedObject(node, {}, set())

    def track_reads(self) -> contextlib.AbstractContextManager[None]:
        return observe_attributes(self._tracked)

    def is_restored_reference(self, namespace: Mapping[str, Any], name: str) -> bool:
        """Return whether the attribute was built with a buffer, and no code has changed it since `restore`.

        Once a step has assigned another tensor to that buffer, the attribute has a copy of the old one.
        """
        key = id(namespace), name
        return key in self._restored_references and self._restored_references[key] is namespace.get(name)

    def describe_values(self, nodes: Iterable[Node]) -> dict[str, object]:
        """Return the changes in `nodes` in a form that compares equal until a value changes again."""
        descriptions: dict[str, object] = {}
        for change in self.graph.find_changes(nodes):
            descriptions[change.path] = object()
            if not change.holds_graph:
                with contextlib.suppress(UnsupportedValueError):
                    tensors: list[torch.Tensor] = []
                    text = repr(encode_attribute(change.value, self.graph, tensors))
                    descriptions[change.path] = (
                        text,
                        [read_tensor_bytes(tensor).tobytes() for tensor in tensors],
                    )
        return descriptions

    def compute_input_digests(self, parent: StoredAttributes) -> dict[str, bytes]:
        """Hash, by path, the attributes that differ from `parent`, and may have been read before that."""
        restored = {(path, name): data for path, name, data in parent.values}
        digests = {}
        for change in self.graph.find_changes():
            tracked = self._tracked.get(id(change.node.target))
            if self._is_step_input(change) and not (tracked and change.name in tracked.overwritten_names):
                digest, key = self._hash_value(change.value), (change.node.path, change.name)
                if key not in restored or digest != self._hash_value(
                    decode_attribute(restored[key], self.graph, parent.tensors)
                ):
                    digests[change.path] = digest
        return digests

    def _hash_value(self, value: Any) -> bytes:
        tensors: list[torch.Tensor] = []
        text = encode_values({"value": encode_attribute(value, self.graph, tensors, has_canonical_nans=True)})
        return compute_stream_digest([text.encode(), *map(read_tensor_bytes, tensors)])

    def capture(self, has_canonical_nans: bool = False, keeps_unread: bool = False) -> StoredAttributes:
        """Use `keeps_unread` if no pass has run since `restore`, so that the passes' reads are unknown."""
        changes, identities = self.graph.find_changes(), Identities()
        schedule_paths = {change.path for change in changes if change.path.startswith(SCHEDULE_ROOTS)}
        input_paths = {change.path for change in changes if self._is_step_input(change)} - schedule_paths
        moved: list[Change] = []
        if self._module_state is not None:
            # The built buffer takes the assigned tensor's values, so the references to the two swap too.
            pairs = self._module_state.list_replaced_buffers()
            paths: dict[int, str | None] = {id(old): None for old, _ in pairs}
            changes += (moved := self._list_unchanged_references(set(paths), changes))
            paths |= {
                id(new): self.graph.paths.get(id(old))
                for old, new in pairs
                if id(new) in paths or id(new) not in self.graph.paths
            }
            identities = label_shared_objects((change.value for change in changes), self.graph, paths)
        values = []
        tensors: list[torch.Tensor] = []
        for change in changes:
            is_input = (
                change.path in input_paths
                or change.path in schedule_paths
                or any(change is item for item in moved)
            )
            # A cache is written before it is read, but a carried length or flag vouches for it.
            may_be_read = keeps_unread or input_paths or self._was_read(change)
            is_kept = is_input or (may_be_read and not change.holds_graph)
            tensor_count = len(tensors)
            try:
                data = encode_attribute(
                    change.value if is_kept else DISCARDED,
                    self.graph,
                    tensors,
                    has_canonical_nans,
                    identities,
                    # Any other one is discarded, as in the steps that earlier releases logged.
                    allows_defaultdict=is_input and self._can_store_defaultdict(change),
                )
            except UnsupportedValueError as error:
                if is_input:
                    raise _create_object_error(change, f"put a new {error} in") from None
                data = encode_attribute(DISCARDED, self.graph, tensors)
            if change.path.endswith("_hooks") and change.value:  # The keys differ between processes.
                raise _create_object_error(change, "changed")
            # The scheduler's `state_dict` has its own attributes, and has never had a limit.
            is_unlimited = change.path.rpartition(".")[0] == SCHEDULER_ROOT
            if is_unlimited or len(repr(data)) <= MAX_ATTRIBUTE_CHARACTERS:
                values.append([change.node.path, change.name, data])
            elif self._module_state is not None and self._replace_list_in_dicts(change):
                return self.capture(has_canonical_nans, keeps_unread)
            else:
                del tensors[tensor_count:]
                data = encode_attribute(WriteOnlyList(change.path), self.graph, tensors)
                values += [[path, name, data] for path, name in self._find_list_references(change)]
        return StoredAttributes(values, tensors, frozenset(input_paths))

    def _can_store_defaultdict(self, change: Change) -> bool:
        """An optimizer's `state` and a scheduler's values are also stored and restored by other means."""
        return not (
            self._module_state is None
            or change.path.startswith(("optimizer", *SCHEDULE_ROOTS))
            or isinstance(change.node.target, torch.optim.Optimizer)
        )

    def _list_unchanged_references(self, buffer_ids: set[int], changes: list[Change]) -> list[Change]:
        changed = {(change.node, change.name) for change in changes}
        return [
            Change(node, name, value, value)
            for node, name in self._buffer_references
            if (node, name) not in changed
            and _refers_to_any(
                node, value := node.initial if name is None else node.initial[name], buffer_ids
            )
        ]

    def _replace_list_in_dicts(self, change: Change) -> bool:
        """Make the largest list in the changed value write-only, if a dict has it. Return whether one has."""
        value = change.node.target if change.name is None else change.value
        members = [value, *(item for owner in _list_dicts([value]) for item in owner.values())]
        target = max((item for item in members if type(item) is list), key=self._measure_value, default=[])
        nodes = self.graph.nodes.values()
        namespaces = [node.namespace for node in nodes if isinstance(node, NamespaceNode)]
        dicts = _list_dicts(
            [*(node.target for node in nodes), *(item for owner in namespaces for item in owner.values())]
        )
        has_other_reference = any(
            child is target
            for node in nodes
            if not isinstance(node, NamespaceNode) and not isinstance(node.target, dict)
            for _, child in node.list_children()
        )
        is_in_dict = any(item is target for owner in dicts for item in owner.values())
        if has_other_reference or not is_in_dict:
            return False
        for owner in (*dicts, *namespaces):
            for key in [key for key, item in owner.items() if item is target]:
                owner[key] = WriteOnlyList(change.path)
        target.clear()  # A built list stays a node of the graph.
        return True

    def _measure_value(self, value: Any) -> int:
        return len(repr(encode_attribute(list(value), self.graph, [])))

    def _find_list_references(self, change: Change) -> list[tuple[str, str]]:
        """Return the attributes whose value is the changed list. Refuse any other value or reference."""
        target = change.node.target if change.name is None else change.value
        references = []
        for path, node in self.graph.nodes.items():
            if isinstance(node, NamespaceNode):
                references += [(path, name) for name, value in node.read_content().items() if value is target]
            elif any(child is target for _, child in node.list_children()):
                raise create_growth_error(change.path)
        if type(target) is not list or not references:
            raise create_growth_error(change.path)
        return references

    def _was_read(self, change: Change) -> bool:
        return (
            id(change.node.target) in self._tracked
            and change.name in self._tracked[id(change.node.target)].reads
        )

    def _is_step_input(self, change: Change) -> bool:
        """Return whether a step may depend on the value that the previous step left."""
        if change.name is None or change.value is MISSING or (change.node.path, change.name) in self._carried:
            return True
        if id(change.node.target) not in self._tracked:
            return not change.holds_graph  # A hook such as `weight_norm` recomputes that in every pass.
        return (
            self._was_read(change)
            and self._tracked[id(change.node.target)].reads[change.name] is change.initial
        )

    def restore(self, *parts: StoredAttributes) -> None:
        """A value in a later part replaces that in an earlier one."""
        self.graph.restore_initial()
        self._carried.clear()
        for stored in parts:
            shared: dict[int, Any] = {}
            for path, name, data in stored.values:
                value = decode_attribute(data, self.graph, stored.tensors, shared)
                self.graph.nodes[path].write_value(name, value)
                if value is not DISCARDED:
                    self._carried.add((path, name))
        self._restored_references = {
            (id(node.namespace), name): node.namespace.get(name, MISSING)
            for node, name in self._buffer_references
            if isinstance(node, NamespaceNode) and name is not None
        }
        for tracked in self._tracked.values():
            tracked.reads.clear()
            tracked.overwritten_names.clear()


def _list_dicts(values: list[Any]) -> list[dict[Any, Any]]:
    """Return the dicts among `values`, and those nested in them."""
    dicts: dict[int, dict[Any, Any]] = {}
    while values:
        if isinstance(value := values.pop(), dict) and id(value) not in dicts:
            dicts[id(value)] = value
            values += value.values()
    return list(dicts.values())


def _refers_to_any(node: Node, value: Any, object_ids: set[int]) -> bool:
    """`value` is part of the initial content of `node`. Only a tuple has no node of its own."""
    if type(value) is tuple or (isinstance(node, ContainerNode) and value is node.initial):
        return any(_refers_to_any(node, item, object_ids) for item in value)
    return id(value) in object_ids


def _create_object_error(change: Change, action: str) -> InvalidInputError:
    return InvalidInputError(
        f"a step {action} {change.path}, which another holder could not restore; "
        "create modules, parameters, hooks and other objects when the stage is built"
    )
