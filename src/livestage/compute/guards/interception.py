"""Replaces built-in functions, so that calls from model code can be observed."""

import ctypes
import functools
import gc
import sys
from collections.abc import Callable, Iterable
from typing import Any

_replacements: dict[int, "_Replacement"] = {}
"""By the `id` of the original."""


class _Replacement:
    """Like a built-in function and unlike a Python one, it does not become a method in a class body."""

    def __init__(self, original: Callable[..., Any], handler: Callable[..., Any]) -> None:
        functools.update_wrapper(self, original)
        self._original, self._handler = original, handler

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        return self._handler(self._original, *arguments, **options)

    def __reduce__(self) -> str:
        return self._original.__name__


def intercept_function(module: Any, name: str, handler: Callable[..., Any]) -> None:
    """Make a function of `module` call `handler(original, *arguments, **options)`."""
    original = getattr(module, name)
    replacement = _replacements[id(original)] = _Replacement(original, handler)
    replacement.__module__ = module.__name__
    setattr(module, name, replacement)


def set_type_attribute(owner: type, name: str, value: object) -> None:
    """`setattr` rejects extension types, and a subclass would miss the existing references to `owner`."""
    (namespace,) = gc.get_referents(vars(owner))
    namespace[name] = value
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(owner))


def rebind_imported_functions(module_names: Iterable[str]) -> None:
    """Update the names that `from time import time` and the like bound before the interception."""
    for module_name in module_names:
        namespace = getattr(sys.modules.get(module_name), "__dict__", {})
        for name, value in list(namespace.items()):
            if id(value) in _replacements:
                namespace[name] = _replacements[id(value)]
