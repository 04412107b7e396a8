"""The syntax trees of a model's modules, indexed by name."""

import ast
import contextlib
import inspect
import sys
from collections import defaultdict
from collections.abc import Collection, Iterator

_PRESENCE_TESTS = (ast.Compare, ast.If, ast.IfExp, ast.BoolOp, ast.UnaryOp, ast.For, ast.comprehension)


def get_name(node: ast.AST) -> str | None:
    match node:
        case ast.Name(id=name) | ast.Attribute(attr=name) | ast.Constant(value=str(name)):
            return name
        case ast.alias(name=name, asname=str()):
            return name
    return None


class SourceIndex:
    def __init__(self, module_names: Collection[str]) -> None:
        self.parents: dict[ast.AST, ast.AST] = {}
        self.mentions: dict[str | None, list[ast.AST]] = defaultdict(list)
        self.calls: dict[tuple[object, ...], ast.Call] = {}
        """By module name, and the line and column at which the call ends."""
        for module_name in module_names:
            with contextlib.suppress(KeyError, OSError, SyntaxError, TypeError):  # It has no source file.
                for node in ast.walk(ast.parse(inspect.getsource(sys.modules[module_name]))):
                    self.parents |= dict.fromkeys(ast.iter_child_nodes(node), node)
                    if (name := get_name(node)) is not None:
                        self.mentions[name].append(node)
                    elif isinstance(node, ast.Call):
                        self.calls[module_name, node.end_lineno, node.end_col_offset] = node
        self.function_names = {node.name for node in self.parents if isinstance(node, ast.FunctionDef)}
        self.class_names = {"cls", *(node.name for node in self.parents if isinstance(node, ast.ClassDef))}

    def iterate_functions(self, node: ast.AST) -> Iterator[ast.FunctionDef]:
        """Yield the functions around `node`, the innermost first."""
        while node in self.parents:
            if isinstance(node := self.parents[node], ast.FunctionDef):
                yield node

    def find_scope(self, variable: ast.Name) -> ast.FunctionDef | None:
        """Return the function of which `variable` is a local variable, or `None` for a global one."""
        for function in self.iterate_functions(variable):
            nodes = list(ast.walk(function))
            declarations = {
                type(node)
                for node in nodes
                if isinstance(node, ast.Global | ast.Nonlocal)
                and variable.id in node.names
                and next(self.iterate_functions(node)) is function
            }
            if ast.Global in declarations:
                return None
            if not declarations and any(_binds_name(node, variable.id) for node in nodes):
                return function
        return None

    def find_passive_reader(self, name: str) -> str | None:
        """Name a function that tests what the variable `name` contains, but never fills it.

        A cache has none. Such a function's result depends on which other code has run in its process.
        """
        writers, readers = set(), []
        for node in self.mentions[name]:
            if (function := next(self.iterate_functions(node), None)) is None or isinstance(
                node, ast.Constant
            ):
                continue
            parent = self.parents[node]
            is_stored = any(isinstance(getattr(item, "ctx", None), ast.Store) for item in (node, parent))
            if is_stored or get_name(parent) in ("setdefault", "update"):
                writers.add(function)
            elif isinstance(parent, _PRESENCE_TESTS) or get_name(parent) in (
                "get",
                "items",
                "keys",
                "values",
            ):
                readers.append(function)
        writer_names = {function.name for function in writers}
        for function in readers:
            # `super().forward()` names no other class's `forward`.
            if function not in writers and (writer_names - {function.name}).isdisjoint(
                map(get_name, ast.walk(function))
            ):
                return function.name
        return None


def _binds_name(node: ast.AST, name: str) -> bool:
    match node:
        case ast.Name(id=bound_name, ctx=ast.Store()) | ast.arg(arg=bound_name):
            return bound_name == name
    return False
