"""Removes a safety rule from the loaded product code, by substituting text in one function's source."""

import __future__

import contextlib
import inspect
import textwrap
from collections.abc import Callable, Iterator
from dataclasses import dataclass


@dataclass(frozen=True)
class Substitution:
    function: Callable[..., object]
    old: str
    new: str


@contextlib.contextmanager
def mutate(*substitutions: Substitution) -> Iterator[None]:
    """Replace each function's code object, so that every existing reference to it is affected."""
    with contextlib.ExitStack() as stack:
        for substitution in substitutions:
            function = substitution.function
            source = inspect.getsource(function)
            count = source.count(substitution.old)
            assert count == 1, f"{function.__qualname__} has {substitution.old!r} {count} times, expected 1"
            source = textwrap.dedent(source.replace(substitution.old, substitution.new))
            namespace = dict(function.__globals__)
            exec(compile(source, "<mutation>", "exec", __future__.annotations.compiler_flag), namespace)
            stack.callback(setattr, function, "__code__", function.__code__)
            function.__code__ = namespace[function.__name__].__code__
        yield
