"""Names for the integer keys of an optimizer's `state`, since an image has only strings as keys."""

import re
from collections.abc import Iterator, MutableMapping
from typing import Any

MAX_INDEX = 1 << 31
"""A larger integer is probably an address, which differs between processes."""
_INDEX_PATTERN = re.compile(r"\[(-?\d+)\]")


def encode_key(key: object) -> str | None:
    """Return `None` for a key that `decode_key` would not restore."""
    if type(key) is int and abs(key) < MAX_INDEX:
        return f"[{key}]"
    return key if type(key) is str and not _INDEX_PATTERN.fullmatch(key) else None


def decode_key(name: str) -> str | int:
    return int(match[1]) if (match := _INDEX_PATTERN.fullmatch(name)) else name


class SharedState(MutableMapping[str, Any]):
    """The items of `state` whose keys are strings or indexes, by the result of `encode_key`."""

    def __init__(self, state: dict[Any, Any]) -> None:
        self._state = state

    def __getitem__(self, name: str) -> Any:
        if (key := decode_key(name)) not in self._state:  # A `defaultdict` would add it.
            raise KeyError(name)
        return self._state[key]

    def __setitem__(self, name: str, value: Any) -> None:
        self._state[decode_key(name)] = value

    def __delitem__(self, name: str) -> None:
        del self._state[decode_key(name)]

    def __iter__(self) -> Iterator[str]:
        return (name for name in map(encode_key, self._state) if name is not None)

    def __len__(self) -> int:
        return sum(1 for _ in self)
