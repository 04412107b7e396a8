"""Chooses the argument of `create_optimizer`, with `compute_version`. Only one call has any effect."""

import contextlib
import functools
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch import nn

from livestage.compute.model import PipelineModel
from livestage.compute.partition.stage import ModuleStage
from livestage.compute.partition.unsplit_view import UnsplitView
from livestage.compute.state.object_graph import ObjectGraph
from livestage.compute.state.optimizer_creation import ModelCheckpoint, remove_meta_parameters

STAGE_NOTE = "create_optimizer gets one stage; select groups from module.named_parameters()"


@contextlib.contextmanager
def allow_empty_optimizers() -> Iterator[None]:
    """PyTorch refuses an empty list of parameters, but accepts an empty group."""
    base: Any = torch.optim.Optimizer
    original = base.__init__

    def initialize_optimizer(optimizer: object, params: Any, defaults: Any) -> None:
        original(optimizer, list(params) or [{"params": []}], defaults)

    base.__init__ = initialize_optimizer
    try:
        yield
    finally:
        base.__init__ = original


class OptimizerCreation:
    def __init__(
        self, model: PipelineModel, module: nn.Module, build_unsplit: Callable[[], nn.Module] | None
    ) -> None:
        self._model, self._module, self._build_unsplit = model, module, build_unsplit
        self.view: UnsplitView | None = None
        """Of the last call, unless that got the stage."""
        self._checkpoint = ModelCheckpoint(model, module)

    def has_hook_on_stage(self, optimizer: torch.optim.Optimizer) -> bool:
        """Return whether a step hook refers to an object of the model or the stage."""
        hooks = [optimizer._optimizer_step_pre_hooks, optimizer._optimizer_step_post_hooks]
        return (
            not ObjectGraph({"hooks": hooks}, self._checkpoint.packages)
            .paths.keys()
            .isdisjoint(self._checkpoint.graph.paths)
        )

    def undo_calls(self) -> None:
        self.view = None
        self._checkpoint.restore_objects()

    def create_optimizer(self, keeps_group_count: bool) -> Any:
        """`keeps_group_count` is for a stored state whose groups an earlier release created."""
        call_own, call_whole = (functools.partial(self._call_with_view, item) for item in (False, True))
        calls: list[Callable[[], Any]] = [self._call_with_stage]
        if isinstance(self._module, ModuleStage) and keeps_group_count:
            calls = [self._call_with_equal_group_count, *calls, call_whole]
        elif isinstance(self._module, ModuleStage):
            calls = [call_own, call_whole, *calls]
        elif self._build_unsplit is not None:
            calls.append(call_whole)
        errors = {}
        for call in calls:
            try:
                return call()
            except MemoryError:
                raise
            except Exception as error:
                errors[call] = error
                self.undo_calls()
        if call_whole in errors:
            raise errors[call_whole]
        errors[calls[0]].add_note(STAGE_NOTE)
        raise errors[calls[0]]

    def _call_with_stage(self) -> Any:
        return self._model.create_optimizer(self._module)

    def _call_with_view(self, lists_other_stages: bool) -> Any:
        assert self._build_unsplit is not None
        self.view = UnsplitView(self._module, self._build_unsplit(), lists_other_stages)
        with self.view.activate_placeholders():
            optimizer = self._model.create_optimizer(self.view.root)
        remove_meta_parameters(optimizer)
        return optimizer

    def _call_with_equal_group_count(self) -> Any:
        expected_count = len(self._call_with_stage().param_groups)
        self.undo_calls()
        optimizer = self._call_with_view(lists_other_stages=False)
        if (count := len(optimizer.param_groups)) != expected_count:
            raise ValueError(f"the optimizer has {count} groups, expected {expected_count}")
        return optimizer
