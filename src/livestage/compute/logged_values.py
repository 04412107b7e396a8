"""Shows from a model's source that a value reaches only its log, and so cannot affect a result.

The analysis follows a value through expressions, variables and the conditions of `if` statements. It
matches variables by name, and answers false for any construct that it does not know.
"""

import ast
import contextlib
import functools
import inspect
import itertools
import sys
from collections import defaultdict
from collections.abc import Collection, Iterator
from types import CodeType, FrameType

_OUTPUT_FUNCTIONS = {
    *("print", "debug", "info", "warn", "warning", "error", "critical", "log", "getLogger"),
    *("write", "write_text", "writerow", "flush", "dump", "add_scalar", "sleep"),
}
_PURE_FUNCTIONS = {
    *("abs", "bool", "dict", "divmod", "float", "int", "len", "max", "min", "repr", "round", "str", "sum"),
    *("format", "join", "dumps", "hex", "get", "item", "mean", "tolist"),
    *("time", "monotonic", "perf_counter", "now", "isoformat", "strftime", "timestamp", "total_seconds"),
}
_INSERTING_METHODS = {"add", "append", "extend"}
_OPERATIONS = (
    *(ast.BinOp, ast.UnaryOp, ast.Compare, ast.FormattedValue, ast.JoinedStr),
    *(ast.Tuple, ast.List, ast.Dict, ast.keyword),
)


def _get_name(node: ast.AST) -> str | None:
    match node:
        case ast.Name(id=name) | ast.Attribute(attr=name) | ast.Constant(value=str(name)):
            return name
        case ast.alias(name=name, asname=str()):
            return name
    return None


class _SourceIndex:
    def __init__(self, module_names: Collection[str]) -> None:
        self.parents: dict[ast.AST, ast.AST] = {}
        self.mentions: dict[str | None, list[ast.AST]] = defaultdict(list)
        self.calls: dict[tuple[object, ...], ast.Call] = {}
        """By module name, and the line and column at which the call ends."""
        for module_name in module_names:
            with contextlib.suppress(KeyError, OSError, SyntaxError, TypeError):  # It has no source file.
                for node in ast.walk(ast.parse(inspect.getsource(sys.modules[module_name]))):
                    self.parents |= dict.fromkeys(ast.iter_child_nodes(node), node)
                    if (name := _get_name(node)) is not None:
                        self.mentions[name].append(node)
                    elif isinstance(node, ast.Call):
                        self.calls[module_name, node.end_lineno, node.end_col_offset] = node
        defined_names = {node.name for node in self.parents if isinstance(node, ast.FunctionDef)}
        self.harmless_functions = (_OUTPUT_FUNCTIONS | _PURE_FUNCTIONS) - defined_names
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


def _binds_name(node: ast.AST, name: str) -> bool:
    match node:
        case ast.Name(id=bound_name, ctx=ast.Store()) | ast.arg(arg=bound_name):
            return bound_name == name
    return False


class _FlowSearch:
    """Each method returns whether everything that depends on its argument is only logged."""

    def __init__(self, index: _SourceIndex) -> None:
        self._index = index
        self._visited: set[tuple[str, ast.AST | None]] = set()

    def follow_variable(self, name: str, scope: ast.FunctionDef | None = None) -> bool:
        if (name, scope) in self._visited:
            return True
        self._visited.add((name, scope))
        for node in self._index.mentions[name]:
            if scope is not None:
                functions = list(self._index.iterate_functions(node))
                if not isinstance(node, ast.Name) or scope not in functions:
                    continue
                if functions[0] is not scope:  # A closure's variable can be part of the state.
                    return False
            if not isinstance(getattr(node, "ctx", None), ast.Store) and not self.follow_value(node):
                return False
        return True

    def follow_value(self, node: ast.AST) -> bool:
        match parent := self._index.parents[node]:
            case ast.Expr():
                return True
            case ast.Attribute(ctx=ast.Load()) | ast.Subscript(ctx=ast.Load()):
                return self.follow_value(parent)
            case ast.Subscript(value=container):
                return self._follow_target(container, is_in_place=True)
            case ast.Call():
                return self._follow_call(parent) and self.follow_value(parent)
            case ast.BoolOp() | ast.IfExp():
                return self._follow_execution(parent) and self.follow_value(parent)
            case ast.Assign() | ast.AugAssign() | ast.AnnAssign():
                return self._follow_assignment(parent)
            case ast.If():
                return all(map(self._follow_execution, parent.body + parent.orelse))
        return isinstance(parent, _OPERATIONS) and self.follow_value(parent)

    def _follow_call(self, call: ast.Call) -> bool:
        if any(keyword.arg == "out" for keyword in call.keywords):
            return False
        if isinstance(call.func, ast.Attribute) and call.func.attr in _INSERTING_METHODS:
            return self._follow_target(call.func.value, is_in_place=True)
        return _get_name(call.func) in self._index.harmless_functions

    def _follow_assignment(self, node: ast.Assign | ast.AugAssign | ast.AnnAssign) -> bool:
        targets = node.targets if isinstance(node, ast.Assign) else [node.target]
        return all(self._follow_target(target, isinstance(node, ast.AugAssign)) for target in targets)

    def _follow_target(self, target: ast.AST, is_in_place: bool) -> bool:
        """An instance's attribute is part of the state, and a local variable may be an alias of anything."""
        match target:
            case ast.Name():
                scope = self._index.find_scope(target)
                return not (is_in_place and scope) and self.follow_variable(target.id, scope)
            case ast.Attribute(value=ast.Name(id=owner)) if owner in self._index.class_names:
                return self.follow_variable(target.attr)
            case ast.Subscript():
                return self._follow_target(target.value, is_in_place=True)
        return False

    def _follow_execution(self, root: ast.AST) -> bool:
        """The value decides whether `root` runs."""
        for node in ast.walk(root):
            match node:
                case ast.Call():
                    is_logged = self._follow_call(node)
                case ast.Assign() | ast.AugAssign() | ast.AnnAssign():
                    is_logged = self._follow_assignment(node)
                case ast.Expr() | ast.If() | ast.Pass():
                    is_logged = True
                case _:
                    is_logged = not isinstance(node, ast.stmt | ast.NamedExpr | ast.Yield | ast.YieldFrom)
            if not is_logged:
                return False
        return True


class LoggedValues:
    """Parses the modules when it is first asked."""

    def __init__(self, module_names: Collection[str]) -> None:
        self._module_names = module_names
        self._results: dict[str | tuple[CodeType, int], bool] = {}

    @functools.cached_property
    def _index(self) -> _SourceIndex:
        return _SourceIndex(self._module_names)

    def contains_variable(self, name: str) -> bool:
        """Return whether the global variables and class attributes called `name` are only logged."""
        if name not in self._results:
            index = self._index
            self._results[name] = bool(index.mentions[name]) and _FlowSearch(index).follow_variable(name)
        return self._results[name]

    def contains_call(self, caller: FrameType) -> bool:
        """Return whether the result of the call that `caller` is making is only logged."""
        if (key := (caller.f_code, caller.f_lasti)) not in self._results:
            positions = itertools.islice(caller.f_code.co_positions(), caller.f_lasti // 2, None)
            _, end_line, _, end_column = next(positions)
            call = self._index.calls.get((caller.f_globals.get("__name__"), end_line, end_column))
            self._results[key] = call is not None and _FlowSearch(self._index).follow_value(call)
        return self._results[key]
