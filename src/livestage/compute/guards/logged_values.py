"""Shows from a model's source that a value reaches only its log, and so cannot affect a result.

The analysis follows a value through expressions, variables and the conditions of `if` statements. It
matches variables by name, and answers false for any construct that it does not know.
"""

import ast
import itertools
from collections.abc import Callable
from types import CodeType
from typing import NamedTuple

from livestage.compute.guards.source_index import SourceIndex, get_name

_OUTPUT_FUNCTIONS = {
    *("print", "debug", "info", "warn", "warning", "error", "critical", "log", "getLogger"),
    *("write", "write_text", "writerow", "flush", "dump", "add_scalar", "sleep"),
    *("pprint", "exception", "writelines", "writerows", "set_postfix", "set_description"),
    *("add_scalars", "add_histogram", "add_image", "add_text", "log_metric", "log_metrics"),
}
_PURE_FUNCTIONS = {
    *("abs", "bool", "dict", "divmod", "float", "int", "len", "max", "min", "repr", "round", "str", "sum"),
    *("format", "join", "dumps", "hex", "get", "item", "mean", "tolist"),
    *("detach", "cpu", "numpy", "clone", "double", "flatten", "norm", "std", "var", "median", "exp", "sqrt"),
    *("time", "monotonic", "perf_counter", "now", "isoformat", "strftime", "timestamp", "total_seconds"),
}
_INSERTING_METHODS = {"add", "append", "extend"}
_OPERATIONS = (
    *(ast.BinOp, ast.UnaryOp, ast.Compare, ast.FormattedValue, ast.JoinedStr),
    *(ast.Tuple, ast.List, ast.Dict, ast.keyword),
)


class CallSite(NamedTuple):
    module_name: str
    code: CodeType
    instruction_offset: int


class _FlowSearch:
    """Each method returns whether everything that depends on its argument is only logged."""

    def __init__(self, index: SourceIndex) -> None:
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
        return get_name(call.func) in (_OUTPUT_FUNCTIONS | _PURE_FUNCTIONS) - self._index.function_names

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
    def __init__(self, get_index: Callable[[], SourceIndex]) -> None:
        self._get_index = get_index
        self._results: dict[CallSite, bool] = {}

    def contains_call(self, site: CallSite) -> bool:
        """Return whether the result of the call is only logged."""
        if site not in self._results:
            positions = itertools.islice(site.code.co_positions(), site.instruction_offset // 2, None)
            _, end_line, _, end_column = next(positions)
            index = self._get_index()
            call = index.calls.get((site.module_name, end_line, end_column))
            self._results[site] = call is not None and _FlowSearch(index).follow_value(call)
        return self._results[site]
