"""The syntax trees of a model's modules, indexed by name."""

import ast
import contextlib
import inspect
import sys
from collections import defaultdict
from collections.abc import Collection, Iterator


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
                    if (name := get_name(node)) is not None and not self._is_declaration(node):
                        self.mentions[name].append(node)
                    elif isinstance(node, ast.Call):
                        self.calls[module_name, node.end_lineno, node.end_col_offset] = node
        self.function_names = {node.name for node in self.parents if isinstance(node, ast.FunctionDef)}
        self.class_names = {"cls", *(node.name for node in self.parents if isinstance(node, ast.ClassDef))}

    def _is_declaration(self, node: ast.AST) -> bool:
        """A string in `scratch_attributes` is no use of the variable."""
        if not isinstance(node, ast.Constant):
            return False
        while not isinstance(node, ast.stmt):
            node = self.parents[node]
        return "scratch_attributes" in map(get_name, ast.iter_child_nodes(node))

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


def _binds_name(node: ast.AST, name: str) -> bool:
    match node:
        case ast.Name(id=bound_name, ctx=ast.Store()) | ast.arg(arg=bound_name):
            return bound_name == name
    return False
