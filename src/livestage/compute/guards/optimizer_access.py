"""Finds model code that uses the optimizer outside its step."""

from collections.abc import Sequence
from types import FunctionType, MethodType

import torch
from torch import nn

from livestage.compute.guards.global_variables import GlobalVariables
from livestage.compute.guards.reachable_code import list_reachable_code
from livestage.compute.model import PipelineModel
from livestage.compute.state.object_graph import ObjectGraph

_STATE_NAMES = frozenset({"state", "state_dict"})


def _list_parameter_hooks(module: nn.Module) -> list[object]:
    return [
        hook
        for parameter in module.parameters()
        for items in (parameter._backward_hooks, parameter._post_accumulate_grad_hooks)
        for hook in (items or {}).values()
    ]


def find_pass_objects(
    model: PipelineModel, module: nn.Module, variables: GlobalVariables, leaves: Sequence[object]
) -> dict[str, object]:
    """Return, by path, what the passes can reach without global variables. `leaves` are not entered."""
    roots = {"model": model, "stage": module, "hooks": _list_parameter_hooks(module)}
    return ObjectGraph(roots, variables.packages, [*leaves, *module.buffers()]).objects


def can_passes_read_state(
    optimizer: torch.optim.Optimizer, model: PipelineModel, module: nn.Module, variables: GlobalVariables
) -> bool:
    """The native Adam keeps its moments out of `optimizer.state`."""
    objects = find_pass_objects(model, module, variables, [optimizer]).values()
    reachable_ids = set(map(id, (*objects, *variables.objects.values())))
    if id(optimizer) not in reachable_ids:
        return id(optimizer.state) in reachable_ids
    functions = [
        *(model.get_inputs, model.compute_loss, *_list_parameter_hooks(module)),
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
