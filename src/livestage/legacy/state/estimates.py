"""Estimates what the image of a revision without `compute_version` does not record."""

from typing import Any

from msgspec.structs import replace
from torch.optim import lr_scheduler

from livestage.compute.state.baseline import Baseline
from livestage.compute.state.groups import find_changed_keys
from livestage.compute.state.images import ImageBuffer
from livestage.compute.state.optimizer import StageOptimizer
from livestage.compute.state.values import decode_values, encode_values
from livestage.legacy.state.reconfiguration import HYPERPARAMETERS, select_running_values
from livestage.storage.state_layout import TensorKind

_WRAPPED_SETTINGS = ("weight_decay", "momentum", "betas", "eps")
"""Of a wrapped optimizer's group, which is an attribute only if steps write its `lr`."""
_SCHEDULER_COUNTERS = {"_step_count": 1, "last_epoch": 0}
"""With their values after `LRScheduler.__init__`."""


def estimate_baseline(
    new: Baseline, optimizer: StageOptimizer, values: dict[str, Any], keeps_reduced_rates: bool
) -> Baseline:
    """Assume that the old build differed from `new` in its hyperparameters, and in nothing else."""

    def estimate_values(owner: object, new_values: dict[str, Any], stored: dict[str, Any]) -> dict[str, Any]:
        values = stored | new_values
        return new_values | dict.fromkeys(
            values.keys() - select_running_values(owner, values).keys(), "unknown"
        )

    settings = decode_values(new.settings)
    if len(settings["groups"]) == len(values["groups"]):
        settings["groups"] = [
            estimate_values(optimizer.optimizer, group, stored)
            for group, stored in zip(settings["groups"], values["groups"], strict=True)
        ]
    elif keeps_reduced_rates:
        settings["groups"] = [
            group | {"lr": group.get("initial_lr", group["lr"])} for group in values["groups"]
        ]
    else:
        settings["groups"] = values["groups"]
    settings["scheduler"] = estimate_values(
        optimizer.scheduler, settings["scheduler"] or {}, values["scheduler"] or {}
    )
    if values["types"] != optimizer.get_type_names():  # The new scheduler's counters do not apply.
        settings["scheduler"] |= dict.fromkeys(_SCHEDULER_COUNTERS.keys() & settings["scheduler"], "unknown")
    attributes = [
        (path, name, item | {repr(key): "" for key in _WRAPPED_SETTINGS if repr(key) in item})
        for path, name, item in new.attributes
        if isinstance(item, dict) and repr("params") in item
    ]
    return replace(new, settings=encode_values(settings), attributes=attributes)


def list_unscheduled_keys(values: dict[str, Any], is_unchanged: bool) -> set[str]:
    """Return the group keys that the optimizer may have written. `is_unchanged` covers code and options."""
    keys = {key for group in values["groups"] for key in group}
    return keys if is_unchanged or values["scheduler"] is None else keys - HYPERPARAMETERS


def has_other_hyperparameters(scheduler: object, stored: dict[str, Any], recomputed: dict[str, Any]) -> bool:
    return not find_changed_keys(stored, recomputed) <= select_running_values(scheduler, stored).keys()


def list_counter_offsets(stored: Any, initial: Any, recomputed: Any) -> list[int]:
    """Return `stored` minus `recomputed` for each counter that differs, also in a wrapped scheduler."""
    if type(stored) is type(recomputed) is int:
        return [] if recomputed in (stored, initial) else [stored - recomputed]
    if not (isinstance(stored, dict) and isinstance(recomputed, dict)):
        return []
    initial = initial if isinstance(initial, dict) else {}
    return [
        offset
        for key in sorted(stored, key=repr)
        for offset in list_counter_offsets(stored[key], initial.get(key), recomputed.get(key))
    ]


def has_pytorch_counter(values: dict[str, Any], scheduler: object) -> bool:
    """Return whether PyTorch's code has counted the stored scheduler's steps. `scheduler` is the new one.

    Another `step` method may reset its counter, or leave the counting to a wrapped scheduler.
    """
    name = values["types"][1]
    kind = type(scheduler) if type(scheduler).__name__ == name else getattr(lr_scheduler, name, None)
    return getattr(getattr(kind, "step", None), "__module__", None) == lr_scheduler.__name__


def _count_scheduler_steps(stored: dict[str, Any], initial: dict[str, Any]) -> int | None:
    """A class that overrides `step`, such as `CosineAnnealingWarmRestarts`, leaves `_step_count` at 0."""
    if "last_epoch" not in stored and stored.get("_schedulers"):  # A `ChainedScheduler`.
        parts = initial.get("_schedulers")
        return _count_scheduler_steps(stored["_schedulers"][0], parts[0] if isinstance(parts, list) else {})
    for key, default in _SCHEDULER_COUNTERS.items():
        start = value if isinstance(value := initial.get(key), int) and value > default else default
        if isinstance(stored.get(key), int) and stored[key] >= start:
            return int(stored[key] - start)
    return None


def count_scheduler_steps(values: dict[str, Any], old_settings: dict[str, Any]) -> int | None:
    return _count_scheduler_steps(values["scheduler"] or {}, old_settings["scheduler"] or {})


def count_optimizer_steps(values: dict[str, Any], image: ImageBuffer) -> int | None:
    """Plain SGD has no count."""
    counts = [value for name, value in values["optimizer"].items() if name.startswith("step/")]
    counts += [
        image.get_tensor(entry)
        for entry in image.layout.entries
        if entry.kind is TensorKind.OPTIMIZER and entry.name.startswith("step/") and not entry.shape
    ]
    return max(map(int, counts), default=None)
