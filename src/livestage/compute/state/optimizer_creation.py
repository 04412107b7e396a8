"""Calls `create_optimizer` with the whole model, whose other stages are on the meta device."""

import functools
import itertools
import warnings
from collections.abc import Callable

import torch
from torch import nn

from livestage.compute.guards.generators import seed_generators
from livestage.compute.guards.global_flags import read_flags, use_flags
from livestage.compute.guards.global_variables import GlobalVariables
from livestage.compute.guards.repetition import suppress_output
from livestage.compute.model import PipelineModel, load_model
from livestage.compute.partition.outline import (
    create_outline,
    first_names,
    merge_members,
    other_layers,
    unsplit_builders,
)
from livestage.compute.partition.stage import ModuleStage
from livestage.compute.partition.unsplit_view import UnsplitView
from livestage.compute.state.object_graph import ObjectGraph, get_user_package
from livestage.protocol.job import JobConfig

_HOOK_ATTRIBUTES = ("_backward_hooks", "_post_accumulate_grad_hooks")


def remove_meta_parameters(optimizer: object) -> None:
    for group in getattr(optimizer, "param_groups", ()):
        are_own = [not parameter.is_meta for parameter in group["params"]]
        for key in group.keys() & {"params", "param_names"}:
            group[key][:] = list(itertools.compress(group[key], are_own))


def create_view(
    model: PipelineModel, module: nn.Module, config: JobConfig, stage: int
) -> Callable[[bool], UnsplitView]:
    """Return a function of `lists_other_stages`."""
    build_unsplit = unsplit_builders.pop(module, None)
    if isinstance(module, ModuleStage):
        return functools.partial(UnsplitView, module, module.get_root(), first_names=first_names[module])
    if build_unsplit is not None and other_layers.get(module):  # Model code may refer to these layers.
        return functools.partial(UnsplitView, module, build_unsplit(), first_names=first_names[module])
    with GlobalVariables(model, module).undo_writes():  # A cache could keep a meta tensor.
        stages = [
            module if index == stage else _build_outline(config, index) for index in range(config.stage_count)
        ]
    return functools.partial(UnsplitView, module, module, root_members=merge_members(stages, module))


def _build_outline(config: JobConfig, stage: int) -> nn.Module:
    """Build another stage from a new instance of the model, on which `build_stage` may store objects."""
    with use_flags(read_flags()), seed_generators(0), suppress_output():
        try:
            model = load_model(config)
            with torch.device("meta"), warnings.catch_warnings(action="ignore"):
                module = model.build_stage(stage, config.stage_count)
        except Exception:  # The build reads values, as from a checkpoint.
            module = load_model(config).build_stage(stage, config.stage_count)
    unsplit_builders.pop(module, None)
    return create_outline(module, ())


class ModelCheckpoint:
    """Undoes the hooks and attributes of a call of `create_optimizer` that has failed."""

    def __init__(self, model: PipelineModel, module: nn.Module) -> None:
        packages = {get_user_package(type(item)) for item in (model, *module.modules())}
        self.packages = {name for name in packages if name}
        self.graph = ObjectGraph({"model": model, "stage": module}, self.packages, excluded=module.buffers())
        self.graph.extend_coverage()
        self._hook_keys = {
            (parameter, name): set(getattr(parameter, name) or ())
            for parameter in module.parameters()
            for name in _HOOK_ATTRIBUTES
        }

    def restore_objects(self) -> None:
        self.graph.restore_initial()
        for (parameter, name), keys in self._hook_keys.items():
            for key in set(getattr(parameter, name) or ()) - keys:
                del getattr(parameter, name)[key]
