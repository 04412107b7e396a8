"""The `__slots__` of an object, with the interface of its `__dict__`."""

import contextlib
import types
from collections.abc import Iterable, Iterator, MutableMapping
from typing import Any


class SlotNamespace(MutableMapping[str, Any]):
    """It uses the slots' descriptors, so no `__getattribute__` or `__setattr__` runs."""

    def __init__(self, owner: object, classes: Iterable[type]) -> None:
        """Covers the slots that `classes` define."""
        self._owner = owner
        self.descriptors = {
            name: item
            for base in classes
            for name, item in vars(base).items()
            if isinstance(item, types.MemberDescriptorType)
        }

    def __getitem__(self, name: str) -> Any:
        with contextlib.suppress(AttributeError):  # The slot is empty.
            return self.descriptors[name].__get__(self._owner)
        raise KeyError(name)

    def __setitem__(self, name: str, value: Any) -> None:
        self.descriptors[name].__set__(self._owner, value)

    def __delitem__(self, name: str) -> None:
        self.descriptors[name].__delete__(self._owner)

    def __iter__(self) -> Iterator[str]:
        return filter(self.__contains__, self.descriptors)

    def __len__(self) -> int:
        return sum(map(self.__contains__, self.descriptors))
