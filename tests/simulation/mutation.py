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
    sources = {item.function: inspect.getsource(item.function) for item in substitutions}
    for item in substitutions:
        count = sources[item.function].count(item.old)
        assert count == 1, f"{item.function.__qualname__} has {item.old!r} {count} times, expected 1"
        sources[item.function] = sources[item.function].replace(item.old, item.new)
    with contextlib.ExitStack() as stack:
        for function, source in sources.items():
            flags = __future__.annotations.compiler_flag
            namespace = dict(function.__globals__)
            exec(compile(textwrap.dedent(source), "<mutation>", "exec", flags), namespace)
            stack.callback(setattr, function, "__code__", function.__code__)
            function.__code__ = namespace[function.__name__].__code__
        yield
