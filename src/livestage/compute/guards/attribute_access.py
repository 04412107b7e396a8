"""Reports the reads and assignments of selected objects' attributes."""

import contextlib
import weakref
from collections.abc import Iterator, Mapping
from typing import Any, Protocol


class AttributeObserver(Protocol):
    """Each method is called before the access, directly from the interception."""

    def record_read(self, name: str) -> None: ...

    def record_write(self, name: str) -> None: ...


_observer_tables: tuple[Mapping[int, AttributeObserver], ...] = ()
"""By the `id` of the observed object. The innermost block comes first."""
_intercepted_types: weakref.WeakSet[type] = weakref.WeakSet()


@contextlib.contextmanager
def observe_attributes(observers: Mapping[int, AttributeObserver]) -> Iterator[None]:
    """The type of each observed object needs `intercept_attributes`."""
    global _observer_tables
    previous, _observer_tables = _observer_tables, (observers, *_observer_tables)
    try:
        yield
    finally:
        _observer_tables = previous


def intercept_attributes(owner_type: Any) -> None:
    """Outside `observe_attributes`, the replacements behave as the originals do."""
    if owner_type in _intercepted_types:
        return
    _intercepted_types.add(owner_type)
    get_attribute, set_attribute = owner_type.__getattribute__, owner_type.__setattr__

    def get_observed_attribute(owner: object, name: str) -> Any:
        if type(owner) is owner_type:  # Otherwise a subclass has reported the access.
            for table in _observer_tables:
                if (observer := table.get(id(owner))) is not None:
                    observer.record_read(name)
        return get_attribute(owner, name)

    def set_observed_attribute(owner: Any, name: str, value: object) -> None:
        if type(owner) is owner_type:
            for table in _observer_tables:
                if (observer := table.get(id(owner))) is not None:
                    observer.record_write(name)
        # An inherited method depends on the order of the bases of the owner's own class.
        if has_own_method:
            set_attribute(owner, name, value)
        else:
            super(owner_type, owner).__setattr__(name, value)

    has_own_method = "__setattr__" in vars(owner_type)
    owner_type.__getattribute__, owner_type.__setattr__ = get_observed_attribute, set_observed_attribute
