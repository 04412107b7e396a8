"""Reports the reads and assignments of selected objects' attributes."""

import contextlib
import ctypes
import weakref
from collections.abc import Container, Iterator, Mapping
from typing import Any, Protocol

from livestage.compute.numerics import _native


class AttributeObserver(Protocol):
    """Each method is called before the access, directly from the interception."""

    @property
    def reads(self) -> Container[str]:
        """The names for which `record_read` is not called again."""

    def record_read(self, name: str) -> None: ...

    def record_write(self, name: str) -> None: ...


_observer_tables: list[Mapping[int, AttributeObserver]] = []
"""By the `id` of the observed object. The innermost block comes first."""
_intercepted_types: weakref.WeakSet[type] = weakref.WeakSet()
_create_method = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object)(
    ("PyInstanceMethod_New", ctypes.pythonapi)
)
"""Unlike a built-in function, its result gets the instance as its first argument."""


@contextlib.contextmanager
def observe_attributes(observers: Mapping[int, AttributeObserver]) -> Iterator[None]:
    """The type of each observed object needs `intercept_attributes`."""
    _observer_tables.insert(0, observers)
    try:
        yield
    finally:
        del _observer_tables[0]


def intercept_attributes(owner_type: Any) -> None:
    """Outside `observe_attributes`, the replacements behave as the originals do."""
    if owner_type in _intercepted_types:
        return
    _intercepted_types.add(owner_type)
    set_attribute = owner_type.__setattr__

    def set_observed_attribute(owner: Any, name: str, value: object) -> None:
        if type(owner) is owner_type:  # Otherwise a subclass has reported the access.
            for table in _observer_tables:
                if (observer := table.get(id(owner))) is not None:
                    observer.record_write(name)
        # An inherited method depends on the order of the bases of the owner's own class.
        if has_own_method:
            set_attribute(owner, name, value)
        else:
            super(owner_type, owner).__setattr__(name, value)

    has_own_method = "__setattr__" in vars(owner_type)
    getter = _native.create_attribute_getter(owner_type, owner_type.__getattribute__, _observer_tables)
    owner_type.__getattribute__, owner_type.__setattr__ = _create_method(getter), set_observed_attribute
