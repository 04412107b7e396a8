"""Shows from a class's source that attributes are caches, computed only from its settings and from shapes.

The analysis answers "no cache" for any construct that it does not know.
"""

import ast
import contextlib
import functools
import inspect
import textwrap
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from livestage.compute.guards.source_index import SourceIndex, get_name
from livestage.compute.partition.forward_run import is_random_operator
from livestage.compute.state.object_graph import get_user_package

_METADATA_NAMES = {"shape", "ndim", "dtype", "device", "size", "dim", "len"}
_SIZED_FUNCTIONS = {"arange", "ones", "zeros", "eye", "range"}
_MUTATING_METHODS = {"append", "extend", "insert", "pop", "update", "setdefault"}
_READING_CALLEES = ("torch.", "F.", "nn.functional.", "getattr", "self.register_buffer")
_CONSTANT_NAMES = {
    *("torch", "math", "np", "numpy", "device", "dtype"),
    *("abs", "float", "int", "max", "min", "range", "round", "tuple"),
}


class CacheFill(NamedTuple):
    """The attributes that one conditional block assigns, and the other attributes that it reads."""

    outputs: set[str]
    inputs: set[str]
    settings: set[str]
    """The `inputs` that the block reads, and not only its condition."""


def _get_attribute_name(node: ast.AST) -> str | None:
    """Return the attribute of `self` that `node` names."""
    match node:
        case ast.Attribute(value=ast.Name(id="self"), attr=name):
            return name
        case ast.Call(func=ast.Name(id="hasattr" | "getattr"), args=[ast.Name(id="self"), key, *_]):
            return get_name(key)
    return None


class _FillAnalysis:
    def __init__(self, methods: dict[str, ast.FunctionDef], size_names: set[str]) -> None:
        self._methods, self._size_names = methods, size_names
        self.fill = CacheFill(set(), set(), set())
        self.targets: set[ast.AST] = set()

    def find_constant_variables(self, method: ast.FunctionDef) -> set[str]:
        """Return the sizes, and the local variables to which `method` assigns only a tensor's metadata."""
        names, other_names = set[str](), set[str]()
        for node in ast.walk(method):
            if isinstance(node, ast.Assign):
                value = node.value.value if isinstance(node.value, ast.Subscript) else node.value
                is_metadata = get_name(getattr(value, "func", value)) in _METADATA_NAMES
                variables = (item for target in node.targets for item in ast.walk(target))
                (names if is_metadata else other_names).update(
                    item.id
                    for item in variables
                    if isinstance(item, ast.Name) and isinstance(item.ctx, ast.Store)
                )
        return (names - other_names) | self._size_names | _CONSTANT_NAMES

    def _is_constant(self, node: ast.AST, variables: set[str]) -> bool:
        if (name := _get_attribute_name(node)) is not None:
            self.fill.inputs.update({name} - self.fill.outputs)
            return True
        match node:
            case ast.Name():
                return node.id in variables
            case ast.Attribute(attr=name) | ast.Call(func=ast.Name(id=name)) if name in _METADATA_NAMES:
                return True
            case ast.Attribute(attr=name) if name in (
                "random",
                "init",
                "distributions",
            ) or is_random_operator(name):
                return False
            case ast.Call(func=ast.Attribute(value=ast.Name(id="self"), attr=name)):
                return self._is_constant_call(name, node, variables)
        return all(self._is_constant(child, variables) for child in ast.iter_child_nodes(node))

    def _is_constant_call(self, name: str, call: ast.Call, variables: set[str]) -> bool:
        if not all(self._is_constant(item, variables) for item in (*call.args, *call.keywords)):
            return False
        if name == "register_buffer" and call.args and isinstance(call.args[0], ast.Constant):
            self.fill.outputs.add(str(call.args[0].value))
            return True
        if (method := self._methods.pop(name, None)) is None:  # The removal ends a recursion.
            return False
        parameters = {item.arg for item in ast.walk(method.args) if isinstance(item, ast.arg)} - {"self"}
        is_constant = self.is_constant_block(method.body, parameters | _CONSTANT_NAMES)
        self._methods[name] = method
        return is_constant

    def _add_target(self, target: ast.AST, variables: set[str]) -> bool:
        self.targets.add(target)
        match target:
            case ast.Name():
                variables.add(target.id)
            case ast.Attribute(value=ast.Name(id="self")):
                self.fill.outputs.add(target.attr)
            case ast.Tuple():
                return all(self._add_target(item, variables) for item in target.elts)
            case ast.Subscript(value=ast.Attribute()):
                return self._is_constant(target.slice, variables) and self._add_target(
                    target.value, variables
                )
            case _:
                return isinstance(target, ast.Subscript) and self._is_constant(target, variables)
        return True

    def is_constant_block(self, block: Sequence[ast.stmt], variables: set[str]) -> bool:
        return all(self._is_constant_statement(node, variables) for node in block)

    def _is_constant_statement(self, node: ast.stmt, variables: set[str]) -> bool:
        match node:
            case ast.Assign():
                return self._is_constant(node.value, variables) and all(
                    self._add_target(target, variables) for target in node.targets
                )
            case ast.If():
                return self._is_constant(node.test, variables) and self.is_constant_block(
                    node.body + node.orelse, variables
                )
        return isinstance(node, ast.Expr | ast.Return) and self._is_constant(node, variables)


def _list_methods(owner_type: type) -> list[ast.FunctionDef]:
    """A subclass's methods follow those of its bases."""
    methods = []
    for base in filter(get_user_package, reversed(owner_type.__mro__)):
        with contextlib.suppress(OSError, SyntaxError, TypeError):  # It has no source file.
            definition = ast.parse(textwrap.dedent(inspect.getsource(base))).body[0]
            methods += [
                item for item in ast.iter_child_nodes(definition) if isinstance(item, ast.FunctionDef)
            ]
    return [method for method in methods if method.name != "__init__"]


def _iterate_conditional_blocks(method: ast.FunctionDef) -> Iterator[tuple[ast.expr, list[ast.stmt]]]:
    for node in ast.walk(method):
        if isinstance(node, ast.If):
            yield node.test, node.body
            yield node.test, node.orelse
            if node in method.body and isinstance(node.body[-1], ast.Return):
                yield node.test, method.body[method.body.index(node) + 1 :]


def _iterate_written_nodes(nodes: Iterable[ast.AST]) -> Iterator[ast.AST]:
    """Yield the attributes that `nodes` assign, and the values that they may change in place."""
    for node in nodes:
        match node:
            case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
                targets: Sequence[ast.AST] = [node]
            case ast.Attribute(attr=name) if name.endswith("_") or name in _MUTATING_METHODS:
                targets = [node.value]
            case ast.AugAssign(target=target) | ast.keyword(arg="out", value=target):
                targets = [target]
            case ast.Call() if str(get_name(node.func)).endswith("_"):
                targets = node.args[:1]
            case ast.Call() if get_name(node.func) in ("batch_norm", "instance_norm"):
                targets = [*node.args, *node.keywords]
            case _:
                continue
        for item in targets:
            while isinstance(item, ast.Attribute | ast.Subscript | ast.Call | ast.keyword):
                yield item
                item = item.func if isinstance(item, ast.Call) else item.value
            yield item


def _list_written_attributes(nodes: Sequence[ast.AST]) -> set[str | None]:
    written = list(_iterate_written_nodes(nodes))
    variables = {node.id for node in written if isinstance(node, ast.Name)}
    for node in nodes:  # A variable may be an alias.
        if isinstance(node, ast.Assign) and not isinstance(node.value, ast.BinOp):
            targets = (item for target in node.targets for item in getattr(target, "elts", [target]))
            if any(isinstance(item, ast.Name) and item.id in variables for item in targets):
                written += ast.walk(node.value)
    return set(map(_get_attribute_name, written))


def _list_foreign_writes(index: SourceIndex) -> set[str]:
    """Return the attributes that the source writes in objects other than `self`."""
    nodes = _iterate_written_nodes(index.parents)
    return {node.attr for node in nodes if isinstance(node, ast.Attribute) and not _get_attribute_name(node)}


def _is_only_read(index: SourceIndex, names: set[str]) -> bool:
    """Follow each alias of the attributes `names`. Any function of the user's may write its argument."""
    written = set(_iterate_written_nodes(index.parents))
    pending, visited = [node for name in names for node in index.mentions[name]], set()
    written -= {item for item in pending if _get_attribute_name(item)}  # `list_cache_fills` checks those.
    while pending:
        if (node := pending.pop()) in visited or isinstance(getattr(node, "ctx", None), ast.Store):
            continue
        visited.add(node)
        function = next(index.iterate_functions(node), None)
        match parent := index.parents[node]:
            case _ if node in written:
                return False
            case (
                ast.BinOp()
                | ast.UnaryOp()
                | ast.Compare()
                | ast.If()
                | ast.Expr()
                | ast.Assert()
                | ast.FormattedValue()
            ):
                pass
            case ast.Attribute(attr=name) | ast.Call(func=ast.Name(id=name)) if name in {
                *_METADATA_NAMES,
                "hasattr",
            }:
                pass
            case ast.Attribute() | ast.Subscript() | ast.Tuple() | ast.List() | ast.BoolOp() | ast.keyword():
                pending.append(parent)
            case ast.Call(func=callee) if callee is node or ast.unparse(callee).startswith(_READING_CALLEES):
                pending.append(parent)
            case ast.Return() if function is not None:
                pending += index.mentions[function.name] if function.name != "forward" else []
            case ast.Assign(targets=[target]) if function is not None:
                variables = getattr(target, "elts", [target])
                if not all(isinstance(item, ast.Name) for item in variables):
                    return False
                aliases = {item.id for item in variables}
                pending += [
                    item for item in ast.walk(function) if isinstance(item, ast.Name) and item.id in aliases
                ]
            case _:
                return False
    return True


@functools.cache
def list_cache_fills(owner_type: type) -> list[CacheFill]:
    """Return the blocks whose condition tests one of their outputs, which no other code writes."""
    methods, fills = _list_methods(owner_type), []
    module_names = {base.__module__ for base in filter(get_user_package, owner_type.__mro__)}
    get_index = functools.cache(functools.partial(SourceIndex, module_names))
    nodes = [node for method in methods for node in ast.walk(method)]
    calls = [node for node in nodes if isinstance(node, ast.Call) and get_name(node.func) in _SIZED_FUNCTIONS]
    size_names = {item.id for call in calls for item in call.args if isinstance(item, ast.Name)}
    size_attributes = {_get_attribute_name(item) for call in calls for item in call.args}  # Immutable.
    for method in methods:
        for condition, block in _iterate_conditional_blocks(method):
            analysis, guard = (
                _FillAnalysis({item.name: item for item in methods}, size_names) for _ in range(2)
            )
            variables = analysis.find_constant_variables(method)
            if guard.is_constant_block([ast.Expr(condition)], variables) and analysis.is_constant_block(
                block, variables
            ):
                outputs, tested = analysis.fill.outputs, guard.fill.inputs
                inputs = analysis.fill.inputs | (tested - outputs)
                if outputs & tested and outputs.isdisjoint(inputs):
                    written = _list_written_attributes(
                        [node for node in nodes if node not in analysis.targets]
                    )
                    if (outputs | inputs).isdisjoint(
                        written | _list_foreign_writes(get_index())
                    ) and _is_only_read(get_index(), outputs - size_attributes):
                        fills.append(CacheFill(outputs, inputs, analysis.fill.inputs))
    return fills
