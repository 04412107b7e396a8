"""Refuses the models whose passes depend on more of the state than the weights, or that lack Adam."""

import contextlib
from collections.abc import Iterator

import torch
from torch import nn

from livestage.compute.guards.optimizer_access import find_pass_objects
from livestage.compute.model import PipelineModel
from livestage.compute.state.adam import can_schedule_see_update, is_blockwise_adam, is_plain_step
from livestage.compute.state.attributes import StoredAttributes
from livestage.compute.state.stage_state import StageState
from livestage.compute.tensors import view_as_bytes
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig


def create_delay_error(reason: str, remedy: str) -> InvalidInputError:
    return InvalidInputError(
        f"{reason}, which update_delay = 1 does not support; {remedy}, or set update_delay = 0"
    )


def check_stage(config: JobConfig, state: StageState, model: PipelineModel, module: nn.Module) -> None:
    if not config.is_sharded:
        raise create_delay_error("data_parallel_size is 1", "raise it")
    optimizer, scheduler = state.optimizer.optimizer, state.optimizer.scheduler
    if not (is_blockwise_adam(optimizer) and is_plain_step(optimizer)):
        raise create_delay_error(
            f"the optimizer {type(optimizer).__name__} is not stock Adam or AdamW",
            "use one of those on float32 parameters, without amsgrad, step hooks and tensors as settings",
        )
    if can_schedule_see_update(scheduler):
        raise create_delay_error(
            f"the code of the scheduler {type(scheduler).__name__} can read the optimizer or a parameter",
            "compute the rate from the step count",
        )
    variables, groups = state.global_variables, state.optimizer.groups
    changing = [item for item in (optimizer, scheduler, optimizer.state, groups, *groups) if item is not None]
    changing_ids = set(map(id, changing))
    for path, value in (find_pass_objects(model, module, variables, changing) | variables.objects).items():
        if id(value) in changing_ids:
            raise create_delay_error(
                f"the passes can read the optimizer or the scheduler through {path}",
                "keep no reference to them",
            )


def check_attributes(attributes: StoredAttributes, action: str) -> None:
    for path in attributes.get_carried_values():
        # `register_buffer` adds the name of a scratch buffer to that set, which no pass reads.
        if not path.startswith("optimizer") and not path.endswith("._non_persistent_buffers_set"):
            raise create_delay_error(f"{action} {path}", "assign it when the stage is built")


def check_pass_effects(state: StageState) -> None:
    """Called after a shard's passes. The next step has already begun, and so cannot see their effects."""
    for entry in state.find_changed_buffers():
        raise create_delay_error(
            f"the forward or backward pass writes the buffer {entry.name!r}",
            "use a layer without running statistics",
        )
    check_attributes(state.attributes.capture(), "the forward or backward pass assigns")


@contextlib.contextmanager
def refuse_scheduled_buffers(state: StageState) -> Iterator[None]:
    """Encloses a scheduler's step. The next step's passes have already read the buffers."""
    previous = {entry: value.clone() for entry, value in state.module_state.get_buffers().items()}
    yield
    for entry, value in state.module_state.get_buffers().items():
        if not torch.equal(view_as_bytes(value), view_as_bytes(previous[entry])):
            raise create_delay_error(
                f"the scheduler writes the buffer {entry.name!r}", "pass that value in the batch"
            )
