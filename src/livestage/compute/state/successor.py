"""Version 0 of a job that starts from a full-state export.

It has the export's tensors and schedule position, and the hyperparameters and schedule of the new job.
"""

import inspect
from typing import Any

from torch.optim.lr_scheduler import LambdaLR, ReduceLROnPlateau

from livestage.compute.state.optimizer import StageOptimizer
from livestage.compute.state.stage_state import ATTRIBUTES_KEY, StageState
from livestage.compute.state.values import decode_values, encode_values
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.state import StateImage, describe_state
from livestage.storage.files import allocate_buffer
from livestage.storage.state_layout import read_trailer

_HYPERPARAMETERS = frozenset(
    {
        *("lr", "weight_decay", "momentum", "betas"),
        *("initial_lr", "max_lr", "min_lr", "base_momentum", "max_momentum", "base_lrs", "min_lrs"),
    }
)
"""Besides the arguments of a constructor. The second row is what schedulers derive from theirs."""


def create_successor_image(state: StageState, image: StateImage) -> StateImage:
    """`state` is newly built, and must load an image afterwards."""
    trailer = read_trailer(image.data)
    values = decode_values(trailer.values)
    values |= _reconfigure_optimizer(state.optimizer, values)
    if ATTRIBUTES_KEY in values:  # The new code may lack an object of the old one.
        values[ATTRIBUTES_KEY] = [
            item for item in values[ATTRIBUTES_KEY] if item[0] in state.attributes.graph.nodes
        ]
    if (text := encode_values(values)) == trailer.values:
        return image
    offset, encoded = trailer.layout.trailer_offset, trailer.layout.encode_trailer(text)
    data = allocate_buffer(offset + len(encoded))
    data[:offset], data[offset:] = image.data[:offset], encoded
    return StateImage(describe_state(data), data)


def _reconfigure_optimizer(optimizer: StageOptimizer, stored: dict[str, Any]) -> dict[str, Any]:
    name, stored_name = type(optimizer.optimizer).__name__, stored["types"][0]
    if name != stored_name:
        raise InvalidInputError(
            f"initial_snapshot has the state of optimizer {stored_name}, but the model has {name}; "
            "start from a weights-only export"
        )
    scheduler = optimizer.scheduler
    is_plateau = isinstance(scheduler, ReduceLROnPlateau)
    position = None if is_plateau else _find_position(stored["scheduler"] or {})
    if position and scheduler is not None:
        _advance_schedule(optimizer, position)
    new = optimizer.get_values()
    continues_history = position is None and scheduler is not None and new["types"] == stored["types"]
    if continues_history:
        new["scheduler"] = _merge_settings(scheduler, stored["scheduler"], new["scheduler"])
    if len(new["groups"]) == len(stored["groups"]):
        for group, stored_group in zip(new["groups"], stored["groups"], strict=True):
            if is_plateau and continues_history and stored_group["initial_lr"]:
                group["lr"] = stored_group["lr"] * (group["lr"] / stored_group["initial_lr"])
            group.update(_merge_settings(optimizer.optimizer, stored_group, group))
    return {key: new[key] for key in ("types", "groups", "scheduler")}


def _find_position(scheduler_state: dict[str, Any]) -> int | None:
    """Return the number of updates that a scheduler has seen. `ChainedScheduler` leaves that to its parts."""
    if "last_epoch" not in scheduler_state and (parts := scheduler_state.get("_schedulers")):
        return _find_position(parts[0])
    return scheduler_state.get("last_epoch")


def _advance_schedule(optimizer: StageOptimizer, position: int) -> None:
    """Most schedulers derive each rate from the previous one, so they must take every step."""
    step_count = position
    if type(scheduler := optimizer.scheduler) is LambdaLR:
        scheduler.last_epoch, scheduler._step_count, step_count = position - 1, position, 1
    try:
        for _ in range(step_count):
            optimizer.advance_scheduler(0.0)
    except ValueError as error:
        raise InvalidInputError(
            f"the schedule must extend beyond the {position} updates of initial_snapshot: {error}"
        ) from error


def _merge_settings(owner: object, stored: dict[str, Any], new: dict[str, Any]) -> dict[str, Any]:
    """Take the hyperparameters from `new`, and running values, such as a step count, from `stored`."""
    constructors = (vars(base).get("__init__") for base in type(owner).__mro__)
    names = _HYPERPARAMETERS.union(
        *(inspect.signature(item).parameters for item in constructors if inspect.isfunction(item))
    )
    return new | {key: value for key, value in stored.items() if key not in names or key == "last_epoch"}
