"""Finds model code that uses the optimizer outside its step."""

import contextlib
from collections.abc import Iterator, Sequence
from types import FunctionType, MethodType
from typing import Any

import torch
from torch import nn

from livestage.compute.guards.global_variables import GlobalVariables
from livestage.compute.guards.reachable_code import list_reachable_code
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


def _replace_keys(groups: Sequence[dict[Any, Any]], old_type: type, new_type: type) -> None:
    for group in groups:
        items = [(new_type(key) if type(key) is old_type else key, value) for key, value in group.items()]
        group.clear()
        group.update(items)


@contextlib.contextmanager
def _observe_loops(optimizer: object) -> Iterator[set[str]]:
    """Yield a set. At the exit, it has the numbers that a loop has set in every group, without a selection.

    A lookup of any other key, except `initial_lr`, counts as a selection.
    """
    groups, read_keys, changed_keys = vars(optimizer)["param_groups"], set[str](), set[str]()

    class ObservedKey(str):
        """A dict calls `__eq__` in each lookup, because the caller's key is another object."""

        __hash__ = str.__hash__

        def __eq__(self, other: object) -> bool:
            if type(other) is str and str(self) == other:
                read_keys.add(other)
            return str.__eq__(self, other)

        def __reduce__(self) -> tuple[Any, ...]:
            return str, (str(self),)

    class ObservedGroups(list[dict[str, Any]]):
        def __iter__(self) -> Iterator[dict[str, Any]]:
            changes = []
            for group in self[:]:
                previous = group.copy()
                yield group
                changes.append(_find_changed_numbers(previous, group))
            changed_keys.update(set.intersection(*changes))

        def __reduce__(self) -> tuple[Any, ...]:
            return list, (self[:],)

    _replace_keys(groups, str, ObservedKey)
    vars(optimizer)["param_groups"] = observed = ObservedGroups(groups)
    try:
        yield changed_keys
    finally:
        groups[:] = observed[:]
        if vars(optimizer)["param_groups"] is observed:
            vars(optimizer)["param_groups"] = groups
        _replace_keys(groups, ObservedKey, str)
    if not read_keys <= {*changed_keys, "initial_lr"}:
        changed_keys.clear()


def can_loss_list_groups(model: PipelineModel) -> bool:
    return any("param_groups" in code.co_names for code in list_reachable_code(model.compute_loss))


@contextlib.contextmanager
def refuse_group_changes(
    groups: Sequence[dict[str, Any]], optimizer: object, observes_loops: bool
) -> Iterator[None]:
    """Refuse a change of all `groups`, unless the loss may use a selector. `optimizer` may be a wrapper."""
    previous = list(map(dict, groups))
    is_observed = (
        observes_loops
        and getattr(optimizer, "__dict__", {}).get("param_groups") is groups
        and _has_group_selector(groups, optimizer)
    )
    with _observe_loops(optimizer) if is_observed else contextlib.nullcontext(set[str]()) as unselected_keys:
        yield
    changes = [_find_changed_numbers(*pair) for pair in zip(previous, groups, strict=False)]
    for key in sorted(set.intersection(*changes)) if changes else ():
        if key in unselected_keys or not _has_group_selector(groups, optimizer):
            raise InvalidInputError(
                f"compute_loss changes {key!r} of the groups, but each stage has its own optimizer; "
                "scale the loss instead, or use a scheduler"
            )
