"""Finds the stored caches that were computed from a setting which the job's options have since changed."""

from collections.abc import Callable, Collection
from typing import Any

from torch import nn
from torch.utils._pytree import tree_leaves

from livestage.compute.state.baseline import AttributeKey, InitialValues
from livestage.compute.state.cache_fills import list_cache_fills
from livestage.compute.state.object_graph import NamespaceNode, ObjectGraph


def restore_options(described: Any, current: Any) -> Any:
    """The inverse of `describe_options`, with the omitted values taken from `current`."""
    if not isinstance(described, dict):
        return current if described is None else described
    current = current if isinstance(current, dict) else {}
    return {
        key: restore_options(value, current.get(key))
        for key, value in described.items()
        if value is not None or key in current
    }


def _list_keys(path: str, names: Collection[str]) -> set[AttributeKey]:
    """An attribute is stored as a replaced value, as a buffer, or as the content of its container."""
    return {
        key for name in names for key in ((path, name), (f"{path}._buffers", name), (f"{path}.{name}", None))
    }


def find_stale_caches(
    graph: ObjectGraph,
    keys: Collection[AttributeKey],
    new: InitialValues,
    get_old: Callable[[], InitialValues | None],
) -> set[AttributeKey]:
    """Return a subset of the stored `keys`. `get_old` builds the stage with the image's options."""
    owner_paths = {
        path.rpartition(".")[0] if name is None else path.removesuffix("._buffers") for path, name in keys
    }
    stale_keys: set[AttributeKey] = set()
    for path in owner_paths:
        if not isinstance(node := graph.nodes.get(path), NamespaceNode):
            continue
        owner_type: type = type(node.target)
        for outputs, inputs, settings in list_cache_fills(owner_type):
            members = node.initial | node.namespace.get("_buffers", {})
            if (
                inputs <= members.keys()
                and _list_keys(path, inputs).isdisjoint(keys)
                and not any(
                    callable(leaf) or isinstance(leaf, nn.Parameter)
                    for leaf in tree_leaves([members[name] for name in inputs])
                )
                and (old := get_old()) is not None
                and any(new.has_other_setting(old, path, name) for name in settings)
            ):
                stale_keys |= _list_keys(path, outputs)
    return stale_keys.intersection(keys)
