"""Gives a stored optimizer state the hyperparameters of a revision or job without `compute_version`."""

import inspect
from typing import Any

from torch.optim.lr_scheduler import LambdaLR, ReduceLROnPlateau

from livestage.compute.state.values import decode_values, encode_values
from livestage.legacy.state.optimizer import LegacyStageOptimizer
from livestage.protocol.errors import InvalidInputError

HYPERPARAMETERS = frozenset(
    {
        *("lr", "weight_decay", "momentum", "betas"),
        *("initial_lr", "max_lr", "min_lr", "base_momentum", "max_momentum", "base_lrs", "min_lrs"),
    }
)
"""Besides the arguments of a constructor. The second row is what schedulers derive from theirs."""


class Reconfiguration:
    def __init__(self, optimizer: LegacyStageOptimizer) -> None:
        """`optimizer` is newly built."""
        self._optimizer = optimizer
        self._initial_values = encode_values(optimizer.get_values())
        self._last_result = (0, self._initial_values)
        """A schedule position and its values. The switch to a revision continues from those of the trial."""

    def merge_values(self, stored: dict[str, Any]) -> dict[str, Any]:
        """Return what replaces parts of `stored`. The optimizer must load values afterwards."""
        optimizer = self._optimizer
        optimizer.check_optimizer_class(stored)
        scheduler = optimizer.scheduler
        is_plateau = isinstance(scheduler, ReduceLROnPlateau)
        position = None if is_plateau else _find_position(stored["scheduler"] or {})
        self._advance_schedule(position if position and scheduler is not None else 0)
        new = optimizer.get_values()
        continues_history = position is None and scheduler is not None and new["types"] == stored["types"]
        if continues_history:
            new["scheduler"] = new["scheduler"] | select_running_values(scheduler, stored["scheduler"])
        if len(new["groups"]) == len(stored["groups"]):
            for group, stored_group in zip(new["groups"], stored["groups"], strict=True):
                if is_plateau and continues_history and stored_group["initial_lr"]:
                    group["lr"] = stored_group["lr"] * (group["lr"] / stored_group["initial_lr"])
                group.update(select_running_values(optimizer.optimizer, stored_group))
        return {key: new[key] for key in ("types", "groups", "scheduler")}

    def _advance_schedule(self, position: int) -> None:
        """Most schedulers derive each rate from the previous one, so they must take every step."""
        optimizer = self._optimizer
        start, values = self._last_result if self._last_result[0] <= position else (0, self._initial_values)
        optimizer.load_values(decode_values(values))
        if type(scheduler := optimizer.scheduler) is LambdaLR and start < position:
            scheduler.last_epoch, scheduler._step_count, start = position - 1, position, position - 1
        try:
            for _ in range(start, position):
                optimizer.advance_scheduler(0.0)
        except ValueError as error:
            raise InvalidInputError(
                f"the schedule must extend beyond the {position} updates of the stored state: {error}"
            ) from error
        self._last_result = (position, encode_values(optimizer.get_values()))


def _find_position(scheduler_state: dict[str, Any]) -> int | None:
    """Return the number of updates that a scheduler has seen. `ChainedScheduler` leaves that to its parts."""
    if "last_epoch" not in scheduler_state and (parts := scheduler_state.get("_schedulers")):
        return _find_position(parts[0])
    return scheduler_state.get("last_epoch")


def select_running_values(owner: object, stored: dict[str, Any]) -> dict[str, Any]:
    """Return the items that are no hyperparameters of `owner`, such as a step count."""
    constructors = (vars(base).get("__init__") for base in type(owner).__mro__)
    names = HYPERPARAMETERS.union(
        *(inspect.signature(item).parameters for item in constructors if inspect.isfunction(item))
    )
    return {key: value for key, value in stored.items() if key not in names or key == "last_epoch"}
