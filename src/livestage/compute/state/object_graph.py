"""The mutable Python objects that are reachable from some roots: which changed, and how to reset them.

Each object is a node with a shallow copy of its initial content. Its path from a root names it in
messages and in stored state, and is the same in every process that builds the same objects.
"""

import functools
import itertools
import operator
import sys
import types
from collections import deque
from collections.abc import Collection, Container, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import nn
from torch.utils._pytree import tree_leaves

from livestage.compute.guards.generators import get_generator_state, is_generator, set_generator_state
from livestage.compute.state.slots import SlotNamespace
from livestage.compute.tensors import read_tensor_bytes
from livestage.protocol.digests import compute_digest

MISSING: Any = object()
"""The value of an attribute that does not exist."""
SCALAR_TYPES = frozenset({type(None), bool, int, float, str, bytes})
GROUPS_ROOT, SCHEDULER_ROOT = SCHEDULE_ROOTS = ("groups", "scheduler")
"""The starts of the paths of the nodes that only the parameter groups and the scheduler refer to."""

_LIBRARY_PACKAGES = frozenset({"torch", "numpy", "livestage", *sys.stdlib_module_names})
_STATEFUL_TYPES = (nn.Module, torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler)
_IGNORED_ATTRIBUTES = frozenset(
    {
        *(name for name in vars(nn.Module()) if "state_dict" in name),
        *("_flat_weights", "_flat_weight_refs"),  # A recurrent layer's cache of its own parameters.
        "_opt_called",  # Only suppresses a scheduler's warning.
    }
)


def get_user_package(definition: type | types.FunctionType) -> str | None:
    """Return the top-level package of a class or function, unless that is Python, PyTorch or the like."""
    package = str(definition.__module__).partition(".")[0]
    return None if package in _LIBRARY_PACKAGES else package


def _is_same_value(first: object, second: object) -> bool:
    """Whether equal scalars are one object depends on a process's history, so they compare by value."""
    return first is second or (
        type(first) in SCALAR_TYPES and type(first) is type(second) and first == second
    )


def _is_same_tuple(first: object, second: object) -> bool:
    """A restored tuple is a copy, so its identity depends on a process's history too."""
    if type(first) is tuple and type(second) is tuple:
        return len(first) == len(second) and all(map(_is_same_tuple, first, second))
    return _is_same_value(first, second) and (type(first) is not float or repr(first) == repr(second))


class Change(NamedTuple):
    node: "Node"
    name: str | None
    """The attribute of a namespace, or `None` for the whole content of another node."""
    initial: Any
    value: Any

    @property
    def path(self) -> str:
        return self.node.path if self.name is None else f"{self.node.path}.{self.name}"

    @property
    def only_copies_tuples(self) -> bool:
        if isinstance(self.node, ContainerNode):
            return _is_same_tuple(tuple(self.initial), tuple(self.value))
        return _is_same_tuple(self.initial, self.value)

    @property
    def holds_graph(self) -> bool:
        """Whether the new value has a tensor that autograd recorded."""
        return any(torch.is_tensor(leaf) and leaf.grad_fn is not None for leaf in tree_leaves(self.value))


class Node:
    views: tuple[Collection[Any], ...] = ()
    """Live views. While they yield the same objects the node is unchanged. Without any, it is always read."""

    def __init__(self, path: str, target: Any) -> None:
        self.path, self.target = path, target
        self.initial = self.read_content()

    def read_content(self) -> Any:
        raise NotImplementedError

    def write_value(self, name: str | None, value: Any) -> None:
        raise NotImplementedError

    def has_changed(self) -> bool:
        return not _is_same_value(self.read_content(), self.initial)

    def find_changes(self) -> list[Change]:
        return [Change(self, None, self.initial, self.read_content())] if self.has_changed() else []

    def restore_initial(self) -> None:
        if self.has_changed():
            self.write_value(None, self.initial)

    def list_children(self) -> Iterable[tuple[str, Any]]:
        return ()


class NamespaceNode(Node):
    """The attributes of `target`, which are the string keys of `namespace`."""

    def __init__(self, path: str, target: Any, namespace: Any, ignored: Collection[str] = ()) -> None:
        self.namespace = namespace
        self._ignored = _IGNORED_ATTRIBUTES.union(ignored)
        self.views = (namespace.keys(), namespace.values())
        super().__init__(path, target)

    def read_content(self) -> dict[str, Any]:
        items = self.namespace.items()
        return {name: value for name, value in items if type(name) is str and name not in self._ignored}

    def write_value(self, name: str | None, value: Any) -> None:
        if isinstance(self.target, type) and name is not None:  # A class's namespace is read-only.
            if value is MISSING:
                delattr(self.target, name)
            else:
                setattr(self.target, name, value)
        elif value is MISSING:
            self.namespace.pop(name, None)
        else:
            self.namespace[name] = value

    def _list_replacements(self) -> list[Change]:
        current = self.read_content()
        return [
            Change(self, name, initial, value)
            for name in sorted(self.initial | current)
            if (initial := self.initial.get(name, MISSING)) is not (value := current.get(name, MISSING))
        ]

    def find_changes(self) -> list[Change]:
        return [item for item in self._list_replacements() if not _is_same_value(item.initial, item.value)]

    def restore_initial(self) -> None:
        for change in self._list_replacements():
            self.write_value(change.name, change.initial)

    def list_children(self) -> Iterable[tuple[str, Any]]:
        items = self.initial.items()
        return ((f"{self.path}.{name}", value) for name, value in items if not name.startswith("__"))


def describe_buffer(value: Any) -> tuple[torch.dtype, list[int]] | None:
    return (value.dtype, list(value.shape)) if isinstance(value, torch.Tensor) else None


class BufferNode(NamespaceNode):
    """The buffers of `module` that are new or resized, such as caches. `ModuleState` stores the others."""

    def __init__(self, path: str, module: nn.Module) -> None:
        self.built_buffers = dict(module._buffers)
        super().__init__(path, None, module._buffers)

    def track_buffers(self, stored_ids: Container[int]) -> None:
        """Also cover the buffers that `ModuleState` lacks, such as those of a loss module."""
        for name, value in list(self.built_buffers.items()):
            if type(value) is torch.Tensor and id(value) not in stored_ids:
                self.initial[name] = self.built_buffers.pop(name)

    def read_content(self) -> dict[str, Any]:
        return {
            name: value
            for name, value in super().read_content().items()
            if name not in self.built_buffers
            or describe_buffer(value) != describe_buffer(self.built_buffers[name])
        }

    def write_value(self, name: str | None, value: Any) -> None:
        super().write_value(name, self.built_buffers.get(str(name), MISSING) if value is MISSING else value)


class ContainerNode(Node):
    """A list, deque, set or dict. The content is a list, in which a dict's keys and values alternate."""

    def __init__(self, path: str, target: Any) -> None:
        self.views = (target.keys(), target.values()) if isinstance(target, dict) else (target,)
        super().__init__(path, target)

    def read_content(self) -> list[Any]:
        return list_items(self.target)

    def write_value(self, name: str | None, value: Any) -> None:
        fill_container(self.target, value)

    def has_changed(self) -> bool:
        current = self.read_content()
        return len(current) != len(self.initial) or not all(map(_is_same_value, current, self.initial))

    def list_children(self) -> Iterator[tuple[str, Any]]:
        if not isinstance(self.target, set):  # A set's order differs between processes.
            items = self.target.items() if isinstance(self.target, dict) else enumerate(self.target)
            for index, (key, value) in enumerate(items):
                if type(value) not in SCALAR_TYPES:
                    # Other keys can differ between processes, as those of hooks do.
                    yield f"{self.path}[{repr(key) if type(key) is str else index}]", value


def list_items(container: Iterable[Any]) -> list[Any]:
    if isinstance(container, dict):
        return list(itertools.chain.from_iterable(container.items()))
    return sorted(container, key=repr) if isinstance(container, set | frozenset) else list(container)


def fill_container(container: Any, items: list[Any]) -> None:
    """The inverse of `list_items`."""
    container.clear()
    if isinstance(container, dict):
        for key, value in zip(items[::2], items[1::2], strict=True):
            container[key] = value
    elif isinstance(container, set):
        container.update(items)
    else:
        container.extend(items)


class ArrayNode(Node):
    """A NumPy array, or a tensor that is neither a parameter nor a buffer."""

    def __init__(self, path: str, target: Any) -> None:
        super().__init__(path, target)
        self.initial_digest = self._compute_digest()

    def _compute_digest(self) -> bytes:
        is_tensor = isinstance(self.target, torch.Tensor)
        return compute_digest(read_tensor_bytes(self.target) if is_tensor else self.target.tobytes())

    def read_content(self) -> Any:
        return self.target.detach().clone() if isinstance(self.target, torch.Tensor) else self.target.copy()

    def write_value(self, name: str | None, value: Any) -> None:
        (self.target.detach() if isinstance(self.target, torch.Tensor) else self.target)[...] = value

    def has_changed(self) -> bool:
        return self._compute_digest() != self.initial_digest


class GeneratorNode(Node):
    def read_content(self) -> Any:
        return get_generator_state(self.target)

    def write_value(self, name: str | None, value: Any) -> None:
        set_generator_state(self.target, value)

    def has_changed(self) -> bool:
        with np.printoptions(threshold=sys.maxsize, override_repr=lambda array: array.tobytes().hex()):
            return repr(self.read_content()) != repr(self.initial)


class TrainableNode(Node):
    """A parameter's `requires_grad`."""

    def read_content(self) -> Any:
        return self.target.requires_grad

    def write_value(self, name: str | None, value: Any) -> None:
        self.target.requires_grad_(value)


class CellNode(Node):
    """A variable of a closure."""

    def read_content(self) -> Any:
        try:
            return self.target.cell_contents
        except ValueError:  # The variable is unbound.
            return MISSING

    def write_value(self, name: str | None, value: Any) -> None:
        if value is MISSING:
            del self.target.cell_contents
        else:
            self.target.cell_contents = value

    def list_children(self) -> Iterable[tuple[str, Any]]:
        return [(self.path.removesuffix(" (closure)"), self.initial)]


class _ViewCopy:
    """Compares many containers with their earlier items, without a Python loop."""

    def __init__(self, views: Iterable[Collection[Any]]) -> None:
        self._views = list(views)
        self._lengths = list(map(len, self._views))
        self._filled_views = [view for view in self._views if view]
        self._items = list(itertools.chain.from_iterable(self._filled_views))

    def is_current(self) -> bool:
        return list(map(len, self._views)) == self._lengths and all(
            map(operator.is_, itertools.chain.from_iterable(self._filled_views), self._items)
        )


class ObjectGraph:
    def __init__(
        self, roots: Mapping[str, Any], packages: Collection[str], excluded: Iterable[object] = ()
    ) -> None:
        """Besides containers and PyTorch's objects, only instances and functions of `packages` are entered.

        Objects in `excluded` get a path, but no node.
        """
        self.nodes: dict[str, Node] = {}
        self.objects: dict[str, Any] = {}
        self.paths: dict[int, str] = {}
        """By the `id` of each value of `objects`."""
        self._packages = packages
        self._excluded = {id(item): item for item in excluded}
        self._is_extended = False
        for root in roots.items():
            self._add_objects([root])
        self._copy_views()

    def extend_coverage(self, packages: Collection[str] = (), roots: Mapping[str, Any] = {}) -> None:
        """Also enter slots, named tuples and the like, `packages`, and `roots` even if they are excluded.

        No path changes, so the attributes that a revision without `compute_version` stored still apply.
        """
        self._is_extended, self._packages = True, {*self._packages, *packages}
        for path, value in list(self.objects.items()):
            if id(value) not in self._excluded:
                if packages and path not in self.nodes:
                    self._add_objects(list(self._enter_object(path, value)))
                self._add_objects(list(self._enter_further_members(path, value)))
        for path, value in roots.items():
            if value is not None:
                self.objects[path] = value
                self.paths.setdefault(id(value), path)
                self._add_objects(
                    [*self._enter_object(path, value), *self._enter_further_members(path, value)]
                )
        for node in self.nodes.values():
            if isinstance(node, BufferNode):
                node.track_buffers(self._excluded)
        self._copy_views()

    def _add_objects(self, roots: Iterable[tuple[str, Any]]) -> None:
        queue = deque(roots)
        while queue:
            path, value = queue.popleft()
            if type(value) in (tuple, torch.Size):
                queue.extend((f"{path}[{index}]", item) for index, item in enumerate(value))
            elif type(value) not in SCALAR_TYPES and id(value) not in self.paths:
                self.objects[path], self.paths[id(value)] = value, path
                if id(value) not in self._excluded:
                    queue.extend(self._enter_object(path, value))
                    if self._is_extended:
                        queue.extend(self._enter_further_members(path, value))

    def _enter_further_members(self, path: str, value: Any) -> Iterator[tuple[str, Any]]:
        classes = [base for base in type(value).__mro__ if get_user_package(base) in self._packages]
        if isinstance(value, tuple):
            yield from ((f"{path}[{index}]", item) for index, item in enumerate(value))
        elif isinstance(value, types.MethodType):
            yield f"{path}.__func__", value.__func__
        elif isinstance(value, types.FunctionType) and get_user_package(value) in self._packages:
            yield f"{path}.__kwdefaults__", value.__kwdefaults__
            if path not in self.nodes:
                yield from self._enter_attributes(path, value)
        has_attributes = isinstance(value, nn.Parameter) or (
            classes and isinstance(value, list | deque | set | dict)
        )
        if has_attributes and type(namespace := getattr(value, "__dict__", None)) is dict:
            yield from self._add_node(NamespaceNode(f"{path}.__dict__", None, namespace))
        if (slots := SlotNamespace(value, classes)).descriptors:
            # Reads are tracked for one node of an object.
            own_path, target = (f"{path}.__slots__", None) if path in self.nodes else (path, value)
            yield from self._add_node(NamespaceNode(own_path, target, slots))

    def _copy_views(self) -> None:
        self._copies = {node: _ViewCopy(node.views) for node in self.nodes.values() if node.views}
        self._whole_copy = _ViewCopy(view for node in self._copies for view in node.views)
        self._viewless_nodes = [node for node in self.nodes.values() if not node.views]

    def _enter_object(self, path: str, value: Any) -> Iterator[tuple[str, Any]]:
        """Add the nodes of `value`, and yield the objects that it refers to."""
        if isinstance(value, list | deque | set | dict):
            yield from self._add_node(ContainerNode(path, value))
        elif is_generator(value):
            self._add_node(GeneratorNode(path, value))
        elif isinstance(value, nn.Parameter):
            self._add_node(TrainableNode(f"{path}.requires_grad", value))
        elif type(value) is torch.Tensor:
            if value.layout is torch.strided and value.grad_fn is None and value.is_cpu:
                self._add_node(ArrayNode(path, value))
        elif type(value) is np.ndarray:
            if value.flags.writeable and not value.dtype.hasobject:
                self._add_node(ArrayNode(path, value))
        elif isinstance(value, types.CellType):
            yield from self._add_node(CellNode(path, value))
        elif isinstance(value, functools.partial):
            yield f"{path}.args", (*value.args, *value.keywords.values(), value.func)
        elif isinstance(value, types.MethodType):
            yield f"{path}.__self__", value.__self__
        elif isinstance(value, types.FunctionType):
            if get_user_package(value) in self._packages:
                yield f"{path}.__defaults__", value.__defaults__
                if vars(value):
                    yield from self._enter_attributes(path, value)
                for name, cell in zip(value.__code__.co_freevars, value.__closure__ or (), strict=True):
                    yield f"{path}.{name} (closure)", cell
        elif self._has_attributes(value):
            yield from self._enter_attributes(path, value)

    def _has_attributes(self, value: object) -> bool:
        return (
            (
                isinstance(value, (*_STATEFUL_TYPES, types.SimpleNamespace))
                or get_user_package(type(value)) in self._packages
            )
            and type(getattr(value, "__dict__", None)) is dict
            and not isinstance(value, torch.jit.ScriptModule)
        )

    def _enter_attributes(self, path: str, value: Any) -> Iterator[tuple[str, Any]]:
        if isinstance(value, nn.Module):
            for members in (value._modules, value._parameters, value._buffers):
                yield from ((f"{path}.{name}", member) for name, member in members.items())
            self._add_node(BufferNode(f"{path}._buffers", value))
            yield from self._add_node(NamespaceNode(path, value, vars(value), ["_buffers"]))
        else:
            yield from self._add_node(NamespaceNode(path, value, vars(value)))

    def _add_node(self, node: Node) -> Iterable[tuple[str, Any]]:
        self.nodes[node.path] = node
        return node.list_children()

    def add_namespace(self, path: str, namespace: Mapping[Any, Any]) -> None:
        """Also watch the string keys of an excluded dict."""
        node = NamespaceNode(path, None, namespace)
        node.views = ()  # Its other items change in every step.
        children = self._add_node(node)
        if self._is_extended:
            self._add_objects(children)
        self._copy_views()

    def _list_suspects(self) -> list[Node]:
        if self._whole_copy.is_current():
            return self._viewless_nodes
        return self._select_suspects(self.nodes.values())

    def _select_suspects(self, nodes: Iterable[Node]) -> list[Node]:
        return [node for node in nodes if node not in self._copies or not self._copies[node].is_current()]

    def find_changes(self, nodes: Iterable[Node] | None = None) -> list[Change]:
        """Return the differences from the initial contents, in an order that every process shares."""
        suspects = self._list_suspects() if nodes is None else self._select_suspects(nodes)
        changes = (change for node in suspects for change in node.find_changes())
        return [change for change in changes if not (self._is_extended and change.only_copies_tuples)]

    def restore_initial(self) -> None:
        for node in self._list_suspects():
            node.restore_initial()
