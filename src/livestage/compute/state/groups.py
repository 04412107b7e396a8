"""Continues the values of parameter groups that steps have changed, such as a decayed rate."""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import torch

from livestage.compute.state.values import are_values_equal
from livestage.protocol.errors import InvalidInputError

Group = dict[str, Any]

SCHEDULER_KEY = "/scheduler"
"""Among the unscheduled keys: other code has changed the scheduler, or has added a group."""
_MEMBER_KEYS = ("params", "param_names")


def omit_members(group: Group) -> Group:
    return {key: value for key, value in group.items() if key not in _MEMBER_KEYS}


def find_changed_keys(first: Mapping[str, Any], second: Mapping[str, Any]) -> set[str]:
    return {
        key
        for key in (first.keys() | second.keys()).difference(_MEMBER_KEYS)
        if key not in first or key not in second or not are_values_equal(first[key], second[key])
    }


def find_unscheduled_keys(before: Mapping[str, Any], after: Mapping[str, Any]) -> set[str]:
    """The arguments are results of `StageOptimizer.get_settings`, with no step of the scheduler between."""
    pairs = zip(before["groups"], after["groups"], strict=False)
    keys = {key for pair in pairs for key in find_changed_keys(*pair)}
    if len(before["groups"]) != len(after["groups"]) or not are_values_equal(
        before["scheduler"], after["scheduler"]
    ):
        keys.add(SCHEDULER_KEY)
    return keys


def merge_group(stored: dict[Any, Any], new: Mapping[Any, Any], changed_keys: Collection[str]) -> None:
    """Give `stored` the items of `new` whose keys' `repr` is in `changed_keys`.

    A scheduler's rate keeps its ratio to `initial_lr`.
    """
    rate = None
    if repr("initial_lr") in changed_keys and all(item.get("initial_lr") for item in (stored, new)):
        rate = stored["lr"] * (new["initial_lr"] / stored["initial_lr"])
    for key in [*stored, *new]:
        if repr(key) in changed_keys and key in new:
            stored[key] = new[key]
        elif repr(key) in changed_keys:
            del stored[key]
    if rate is not None:
        stored["lr"] = rate


def merge_groups(
    groups: Sequence[Group],
    new_groups: Sequence[Group],
    stored_groups: Sequence[Group],
    old_groups: Sequence[Group],
    running_keys: Collection[str] | None,
    is_regrouped: bool,
    other_indices: Collection[int] = (),
) -> set[str]:
    """Write the stored values of `running_keys`, by default of all, to `groups`. Return the written keys.

    `old_groups` and `new_groups` are as the two revisions built them. A value in which they differ is new.
    The groups at `other_indices` have only other stages' parameters, so any similar group will do.
    """
    is_regrouped |= len(old_groups) != len(new_groups)
    if len(stored_groups) != len(old_groups) and (is_regrouped or len(groups) != len(stored_groups)):
        raise InvalidInputError(
            "steps have added a parameter group, which the new optimizer cannot continue; keep the split and "
            "the groups of create_optimizer, or start a new job from a weights-only export"
        )
    written_keys = set()
    for index, (group, new) in enumerate(zip(groups, new_groups, strict=False)):
        results = []
        for source in _find_similar_groups(new, old_groups) if is_regrouped else [index]:
            old, merged = old_groups[source], dict(stored_groups[source])
            keys = find_changed_keys(old, merged) if running_keys is None else set(running_keys)
            merge_group(merged, new, set(map(repr, changed_keys := find_changed_keys(old, new))))
            keys -= changed_keys - find_changed_keys(merged, new)
            results.append({key: merged[key] for key in keys & merged.keys()})
        others = [] if index in other_indices else results[1:]
        if keys := {key for other in others for key in _find_conflicts(results[0], other)}:
            raise InvalidInputError(
                f"the optimizer's group value {min(keys)!r} differs between the stages or groups of the "
                "stored state; keep the split and the groups, or start from a weights-only export"
            )
        for key, value in sorted(results[0].items()) if results else ():
            if key not in _MEMBER_KEYS and (key not in group or not are_values_equal(group[key], value)):
                _write_value(group, key, value)
                written_keys.add(key)
    return written_keys


def _find_conflicts(first: Group, second: Group) -> set[str]:
    """Rates that were scaled from different groups can differ by rounding."""
    return {
        key
        for key in find_changed_keys(first, second)
        if not (
            type(first.get(key)) is type(second.get(key)) is float and math.isclose(first[key], second[key])
        )
    }


def _find_similar_groups(group: Group, candidates: Sequence[Group]) -> list[int]:
    """An image does not list a group's parameters, so a group continues those with the most equal values."""
    counts = [len(find_changed_keys(group, item)) for item in candidates]
    return [index for index, count in enumerate(counts) if count == min(counts)]


def _write_value(group: Group, key: str, value: Any) -> None:
    """Other groups may share a tensor, such as a rate, so that is written in place."""
    target = group.get(key)
    if isinstance(target, torch.Tensor) and torch.is_tensor(value) and target.shape == value.shape:
        target.copy_(value)
    else:
        group[key] = value
