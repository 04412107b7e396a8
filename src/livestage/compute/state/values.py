"""JSON for optimizer and scheduler values that keeps their Python types, without pickle."""

import json
from collections import Counter, OrderedDict
from typing import Any

import numpy as np
import torch

from livestage.compute.state.attribute_values import DISCARDED, WriteOnlyList
from livestage.compute.tensors import TORCH_DTYPES, get_dtype_name
from livestage.protocol.errors import CorruptDataError, InvalidInputError

_EXACT_TAGS: dict[type, str] = {dict: "dict", Counter: "counter", OrderedDict: "ordered"}


class ExactValues(dict[str, Any]):
    """Its values keep their types, shapes and key order, or are refused. It decodes as a plain dict."""


def encode_values(values: dict[str, Any]) -> str:
    return json.dumps(_tag_value(values, "state"), separators=(",", ":"), sort_keys=True)


def are_values_equal(first: Any, second: Any) -> bool:
    """Unlike `==`, it accepts tensors and NaN."""
    return first is second or repr(_tag_value(first, "state")) == repr(_tag_value(second, "state"))


def decode_values(text: str) -> Any:
    try:
        return _untag_value(json.loads(text))
    except (KeyError, TypeError, ValueError) as error:
        raise CorruptDataError(f"optimizer and scheduler values are malformed: {error!r}") from error


def _tag_value(value: Any, key: object) -> Any:
    """Return `value` as JSON data in which every object is `{type name: content}`."""
    if isinstance(value, np.floating | np.integer | np.bool_):
        return {"numpy": [value.dtype.name, value.item()]}
    if value is None or isinstance(value, bool | int | float | str):
        return value
    if isinstance(value, list | tuple):
        items = [_tag_value(item, key) for item in value]
        return items if isinstance(value, list) else {"tuple": items}
    if isinstance(value, ExactValues):
        return {"dict": [[name, _tag_exact_value(value[name], name)] for name in sorted(value)]}
    if isinstance(value, dict):
        pairs = [[_tag_value(name, key), _tag_value(value[name], name)] for name in sorted(value, key=repr)]
        return {"counter" if isinstance(value, Counter) else "dict": pairs}
    if isinstance(value, torch.Tensor):
        return {"tensor": [get_dtype_name(value, repr(key)), value.tolist()]}
    if value is DISCARDED or isinstance(value, WriteOnlyList):
        return None
    raise _create_type_error(value, key)


def _tag_exact_value(value: Any, key: str) -> Any:
    kind = type(value)
    if kind in (list, tuple):
        items = [_tag_exact_value(item, key) for item in value]
        return items if kind is list else {"tuple": items}
    if kind in _EXACT_TAGS:
        return {_EXACT_TAGS[kind]: [[_tag_exact_value(part, key) for part in item] for item in value.items()]}
    if kind is torch.Tensor:
        return {"tensor": [get_dtype_name(value, repr(key)), value.flatten().tolist(), list(value.shape)]}
    if kind is torch.Size:
        return {"size": list(value)}
    if kind in (type(None), bool, int, float, str) or isinstance(value, np.generic):
        return _tag_value(value, key)
    raise _create_type_error(value, key)


def _create_type_error(value: object, key: object) -> InvalidInputError:
    return InvalidInputError(
        f"optimizer or scheduler state {key!r} is a {type(value).__name__}; "
        "expected numbers, strings, tensors, or lists, tuples and dicts of them"
    )


def _untag_value(data: Any) -> Any:
    match data:
        case list():
            return [_untag_value(item) for item in data]
        case {"tuple": items}:
            return tuple(_untag_value(items))
        case {"dict": pairs}:
            return dict(_untag_value(pairs))
        case {"counter": pairs}:
            return Counter(dict(_untag_value(pairs)))
        case {"numpy": [dtype, value]}:
            return np.dtype(dtype).type(value)
        case {"tensor": [dtype, value]}:
            return torch.tensor(value, dtype=TORCH_DTYPES[dtype])
        case {"tensor": [dtype, value, shape]}:
            return torch.tensor(value, dtype=TORCH_DTYPES[dtype]).reshape(shape)
        case {"ordered": pairs}:
            return OrderedDict(_untag_value(pairs))
        case {"size": sizes}:
            return torch.Size(sizes)
        case dict():
            raise ValueError(f"unknown type tag {list(data)}")
    return data
