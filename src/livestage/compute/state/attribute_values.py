"""The values of plain attributes as data for `values.encode_values`, and byte tensors for the image.

A scalar stands for itself. Any other value is a list that starts with a type tag.
"""

import datetime
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple, NoReturn

import numpy as np
import torch

from livestage.compute.guards.host_inputs import StartTime
from livestage.compute.state.object_graph import MISSING, ObjectGraph, fill_container, list_items
from livestage.compute.tensors import canonicalize_nans, view_as_bytes
from livestage.protocol.errors import InvalidInputError

MAX_ATTRIBUTE_CHARACTERS = 256 << 10
"""For one attribute, without its arrays' contents. A snapshot's header holds the text of all stages."""
DISCARDED: Any = object()
"""Replaces a value that a step wrote and did not carry to the next one."""

_MUTABLE_TYPES = {kind.__name__: kind for kind in (list, set, dict, OrderedDict, Counter)}
_IMMUTABLE_TYPES = {kind.__name__: kind for kind in (tuple, frozenset, torch.Size)}
_DEFAULT_FACTORIES = {kind.__name__: kind for kind in (int, float, list, set, dict)}
_SHAREABLE_TYPES = frozenset({*_MUTABLE_TYPES.values(), deque, defaultdict, torch.Tensor, np.ndarray})


class UnsupportedValueError(Exception):
    """The argument is the name of the value's type."""


class WriteOnlyList:
    """Replaces a list that has outgrown the state, such as a history of losses. Only a read is refused."""

    def __init__(self, path: str) -> None:
        self.path = path

    def append(self, value: object) -> None:
        pass

    def _refuse_read(self, *arguments: object) -> NoReturn:
        raise create_growth_error(self.path)

    extend = append
    __len__ = __iter__ = __getitem__ = __add__ = __iadd__ = pop = clear = copy = _refuse_read


def create_growth_error(path: str) -> InvalidInputError:
    return InvalidInputError(
        f"{path} has grown beyond {MAX_ATTRIBUTE_CHARACTERS} characters of state; "
        "bound its length, or keep the values in one tensor"
    )


class Identities(NamedTuple):
    """Which values must be one object after a restore. The keys are results of `id`."""

    paths: Mapping[int, str | None] = {}
    """These replace the graph's."""
    labels: Mapping[int, int] = {}
    """Of the new objects with several references."""


def label_shared_objects(
    values: Iterable[Any], graph: ObjectGraph, paths: Mapping[int, str | None]
) -> Identities:
    queue, counts = deque(values), Counter[int]()
    while queue:
        kind = type(value := queue.popleft())
        if kind is tuple:
            queue.extend(value)
        elif kind in _SHAREABLE_TYPES and paths.get(id(value), graph.paths.get(id(value))) is None:
            counts[id(value)] += 1
            if counts[id(value)] == 1 and kind not in (torch.Tensor, np.ndarray):
                queue.extend(list_items(value))
    shared_ids = (key for key, count in counts.items() if count > 1)
    return Identities(paths, {key: label for label, key in enumerate(shared_ids)})


_NO_IDENTITIES = Identities()


def encode_attribute(
    value: Any,
    graph: ObjectGraph,
    tensors: list[torch.Tensor],
    has_canonical_nans: bool = False,
    identities: Identities = _NO_IDENTITIES,
    allows_defaultdict: bool = True,
) -> Any:
    """Return the data of `value`, and append the bytes of its arrays to `tensors`."""
    data = _encode_content(value, graph, tensors, has_canonical_nans, identities, allows_defaultdict)
    # Each reference has the whole content, because a revision may keep only some attributes.
    return ["shared", identities.labels[id(value)], data] if id(value) in identities.labels else data


def _encode_content(
    value: Any,
    graph: ObjectGraph,
    tensors: list[torch.Tensor],
    has_canonical_nans: bool,
    identities: Identities,
    allows_defaultdict: bool,
) -> Any:
    kind: type = type(value)
    if kind in (type(None), bool, int, float, str) or isinstance(value, np.floating | np.integer | np.bool_):
        return value
    if kind is StartTime:
        return float(value)
    if value is MISSING or value is DISCARDED:
        return ["missing" if value is MISSING else "discarded"]
    if kind in (torch.dtype, torch.device):
        return [kind.__name__, str(value).removeprefix("torch.")]
    if (path := identities.paths.get(id(value), graph.paths.get(id(value)))) is not None:
        return ["object", path]
    if kind is WriteOnlyList:
        return ["write_only", value.path]
    if kind is datetime.datetime and isinstance(value.tzinfo, datetime.timezone | None):
        return ["datetime", value.isoformat()]
    if kind is datetime.timedelta:
        return ["timedelta", value.days, value.seconds, value.microseconds]
    if kind is bytes:
        return ["bytes", value.hex()]
    if kind is torch.Tensor and value.is_meta:  # An optimizer's value for another stage's parameter.
        return ["meta", str(value.dtype).removeprefix("torch."), list(value.shape)]
    if kind is torch.Tensor and value.layout is torch.strided:
        tensors.append(view_as_bytes(canonicalize_nans(value) if has_canonical_nans else value).clone())
        return ["tensor", len(tensors) - 1, str(value.dtype).removeprefix("torch."), list(value.shape)]
    if kind is np.ndarray and value.dtype.kind in "biufc":
        if has_canonical_nans and value.dtype.kind == "f":
            value = np.where(np.isnan(value), np.nan, value).astype(value.dtype)
        tensors.append(torch.from_numpy(np.frombuffer(value.tobytes(), np.uint8).copy()))
        return ["array", len(tensors) - 1, value.dtype.str, list(value.shape)]
    is_defaultdict = (
        allows_defaultdict and kind is defaultdict and value.default_factory in _DEFAULT_FACTORIES.values()
    )
    if is_defaultdict or kind is deque or kind in (*_MUTABLE_TYPES.values(), *_IMMUTABLE_TYPES.values()):
        items = [
            encode_attribute(item, graph, tensors, has_canonical_nans, identities, allows_defaultdict)
            for item in list_items(value)
        ]
        if is_defaultdict:
            return ["defaultdict", items, value.default_factory.__name__]
        return ["deque", items, value.maxlen] if kind is deque else [kind.__name__, items]
    raise UnsupportedValueError(kind.__name__)


def decode_attribute(
    data: Any, graph: ObjectGraph, tensors: Sequence[torch.Tensor], shared: dict[int, Any] | None = None
) -> Any:
    """The inverse of `encode_attribute`. The result shares no memory with `tensors`."""
    shared = {} if shared is None else shared
    match data:
        case ["shared", label, content]:
            if label not in shared:
                shared[label] = decode_attribute(content, graph, tensors, shared)
            return shared[label]
        case ["missing"]:
            return MISSING
        case ["discarded"]:
            return DISCARDED
        case ["dtype", name]:
            return getattr(torch, name)
        case ["device", name]:
            return torch.device(name)
        case ["object", path]:
            return graph.objects[path]
        case ["write_only", path]:
            return WriteOnlyList(path)
        case ["datetime", text]:
            return datetime.datetime.fromisoformat(text)
        case ["timedelta", *fields]:
            return datetime.timedelta(*fields)
        case ["bytes", digits]:
            return bytes.fromhex(digits)
        case ["meta", dtype, shape]:
            return torch.empty(shape, dtype=getattr(torch, dtype), device="meta")
        case ["tensor", index, dtype, shape]:
            tensor = torch.empty(shape, dtype=getattr(torch, dtype))
            view_as_bytes(tensor).copy_(tensors[index])
            return tensor
        case ["array", index, dtype, shape]:
            return np.frombuffer(tensors[index].numpy().tobytes(), dtype).reshape(shape).copy()
        case [name, encoded_items, *options]:
            items = [decode_attribute(item, graph, tensors, shared) for item in encoded_items]
            if name in _IMMUTABLE_TYPES:
                return _IMMUTABLE_TYPES[name](items)
            if name == "defaultdict":
                container: Any = defaultdict(_DEFAULT_FACTORIES[options[0]])
            else:
                container = deque(maxlen=options[0]) if name == "deque" else _MUTABLE_TYPES[name]()
            fill_container(container, items)
            return container
    return data
