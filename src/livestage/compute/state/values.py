"""JSON for optimizer and scheduler values that keeps their Python types, without pickle."""

import json
from collections import Counter
from typing import Any

import numpy as np
import torch

from livestage.compute.tensors import TORCH_DTYPES, get_dtype_name
from livestage.protocol.errors import CorruptDataError, InvalidInputError


def encode_values(values: dict[str, Any]) -> str:
    return json.dumps(_tag_value(values, "state"), separators=(",", ":"), sort_keys=True)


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
    if isinstance(value, dict):
        pairs = [[_tag_value(name, key), _tag_value(value[name], name)] for name in sorted(value, key=repr)]
        return {"counter" if isinstance(value, Counter) else "dict": pairs}
    if isinstance(value, torch.Tensor):
        return {"tensor": [get_dtype_name(value, repr(key)), value.tolist()]}
    raise InvalidInputError(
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
        case dict():
            raise ValueError(f"unknown type tag {list(data)}")
    return data
