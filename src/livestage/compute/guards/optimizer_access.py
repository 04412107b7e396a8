"""Finds model code that uses the optimizer outside its step."""

import ast
import contextlib
from collections.abc import Iterable, Iterator, Sequence
from types import FunctionType, MethodType
from typing import Any

import torch
from torch import nn

from livestage.compute.guards.global_variables import GlobalVariables
from livestage.compute.guards.reachable_code import list_reachable_code
from livestage.compute.guards.source_index import SourceIndex, get_name
from livestage.compute.model import PipelineModel
from livestage.compute.state.object_graph import ObjectGraph
from livestage.protocol.errors import InvalidInputError

_STATE_NAMES = frozenset({"state", "state_dict"})


def can_passes_read_state(
    optimizer: torch.optim.Optimizer, model: PipelineModel, module: nn.Module, variables: GlobalVariables
) -> bool:
    """The native Adam keeps its moments out of `optimizer.state`."""
    hooks = [
        hook
        for parameter in module.parameters()
        for items in (parameter._backward_hooks, parameter._post_accumulate_grad_hooks)
        for hook in (items or {}).values()
    ]
    roots = {"model": model, "stage": module, "hooks": hooks}
    objects = ObjectGraph(roots, variables.packages, [optimizer, *module.buffers()]).objects.values()
    reachable_ids = set(map(id, (*objects, *variables.objects.values())))
    if id(optimizer) not in reachable_ids:
        return id(optimizer.state) in reachable_ids
    functions = [
        *(model.get_inputs, model.compute_loss, *hooks),
        *(item for item in objects if isinstance(item, FunctionType | MethodType)),
        *(
            getattr(item, "forward", None)
            for item in {type(item): item for item in objects if isinstance(item, nn.Module)}.values()
        ),
    ]
    packages = variables.packages - {"transformers"}  # Its layers use no optimizer.
    return any(
        not _STATE_NAMES.isdisjoint(code.co_names)
        for item in functions
        for code in list_reachable_code(item, packages)
    )


def _has_group_selector(groups: Sequence[dict[str, Any]], optimizer: object) -> bool:
    """A string, or a Boolean that is not in `optimizer.defaults`, may select only this stage's groups."""
    defaults = getattr(optimizer, "defaults", None)  # A wrapper may have none.
    return any(
        isinstance(value, str) or (isinstance(value, bool) and key not in (defaults or group))
        for group in groups
        for key, value in group.items()
    )


def _find_changed_numbers(previous: dict[str, Any], group: dict[str, Any]) -> set[str]:
    return {
        str(key)
        for key, value in group.items()
        if isinstance(value, int | float) and key in previous and value != previous[key]
    }


def _remove_unused_index(loop: ast.For, nodes: Iterable[ast.AST]) -> tuple[ast.expr, ast.expr]:
    """Return the target and iterable of `loop`, without an `enumerate` whose index is not in `nodes`."""
    match loop.target, loop.iter:
        case (
            ast.Tuple(elts=[ast.Name(id=variable), target]),
            ast.Call(func=ast.Name(id="enumerate"), args=[iterable, *_]),
        ) if not any(isinstance(node, ast.Name) and node.id == variable for node in nodes):
            return target, iterable
    return loop.target, loop.iter


def _list_item_keys(use: ast.AST, index: SourceIndex) -> list[str | None]:
    """Return the keys of `group[key]` or `group.update(...)`. `None` is an unknown key or another use."""
    match use, index.parents[use]:
        case ast.Subscript(slice=key), _:
            return [get_name(key)]
        case ast.Attribute(attr="update"), ast.Call(args=[], keywords=keywords):
            return [keyword.arg for keyword in keywords]
        case ast.Attribute(attr="update"), ast.Call(args=[ast.Dict(keys=keys)], keywords=[]):
            return [get_name(key) if key else None for key in keys]
    return [None]


def _find_assignment(use: ast.AST, index: SourceIndex) -> ast.AST | None:
    """Return the node that contains `group[key] = ...` or `group.update(...)` directly."""
    match use, index.parents[use]:
        case ast.Subscript(ctx=ast.Store()), statement:
            return statement
        case ast.Attribute(attr="update"), ast.Call() as call if call.func is use:
            return index.parents[call]
    return None


def _sets_every_group(statement: ast.AST, index: SourceIndex) -> bool:
    """Return whether `statement` sets an item in every iteration of a loop over `param_groups`.

    Any use of the group, except for the items that the loop sets and `initial_lr`, may be a selection.
    """
    if not isinstance(loop := index.parents[statement], ast.For):
        return False
    nodes = [node for item in loop.body for node in ast.walk(item)]
    match _remove_unused_index(loop, nodes):
        case ast.Name(id=variable), ast.Attribute(attr="param_groups"):
            uses = [
                index.parents[node] for node in nodes if isinstance(node, ast.Name) and node.id == variable
            ]
            stores = [use for use in uses if _find_assignment(use, index)]
            keys = {"initial_lr", *(key for use in stores for key in _list_item_keys(use, index))}
            return (
                all(isinstance(use, ast.Subscript) or None not in _list_item_keys(use, index) for use in uses)
                and any(_find_assignment(use, index) is statement for use in stores)
                and all(keys.issuperset(_list_item_keys(use, index)) for use in uses)
                and not any(isinstance(node, ast.Break | ast.Continue | ast.Return) for node in nodes)
            )
    return False


def _list_unselected_keys(model: PipelineModel, variables: GlobalVariables, keys: Iterable[str]) -> set[str]:
    """Return the `keys` that the source of `compute_loss` sets only in loops over all groups."""
    codes = list_reachable_code(model.compute_loss)
    if not any("param_groups" in code.co_names for code in codes):
        return set()
    lines = {(code.co_name, line) for code in codes for *_, line in code.co_lines()}
    index = variables.get_source_index()

    def list_results(uses: Iterable[Any]) -> list[bool]:
        return [
            _sets_every_group(statement, index)
            for use in uses
            if (statement := _find_assignment(use, index))
            and any((function.name, use.lineno) in lines for function in index.iterate_functions(use))
        ]

    def is_unselected(key: str) -> bool:
        items = (index.parents[node] for node in index.mentions[key])
        updates = (use for use in index.mentions["update"] if key in _list_item_keys(use, index))
        # `update` counts only without an assignment, since it may belong to a dict of metrics.
        results = list_results(item for item in items if isinstance(item, ast.Subscript)) or list_results(
            updates
        )
        return bool(results) and all(results)

    return set(filter(is_unselected, keys))


@contextlib.contextmanager
def refuse_group_changes(
    groups: Sequence[dict[str, Any]], optimizer: object, model: PipelineModel, variables: GlobalVariables
) -> Iterator[None]:
    """Refuse a change of all `groups`, unless the loss may use a selector. `optimizer` may be a wrapper."""
    previous = list(map(dict, groups))
    yield
    changes = [_find_changed_numbers(*pair) for pair in zip(previous, groups, strict=False)]
    keys = set.intersection(*changes) if changes else set()
    if keys and _has_group_selector(groups, optimizer):
        keys = _list_unselected_keys(model, variables, keys)
    if keys:
        raise InvalidInputError(
            f"compute_loss changes {min(keys)!r} of the groups, but each stage has its own optimizer; "
            "scale the loss instead, or use a scheduler"
        )
