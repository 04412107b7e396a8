"""A stage's optimizer and scheduler before `compute_version` 3, which covered only that stage."""

from collections.abc import Callable, MutableMapping
from typing import Any

import torch
from torch import nn

from livestage.compute.model import PipelineModel
from livestage.compute.partition.outline import create_outline, unsplit_builders
from livestage.compute.partition.stage import ModuleStage
from livestage.compute.state.optimizer import StageOptimizer
from livestage.compute.state.optimizer_creation import remove_meta_parameters
from livestage.compute.state.state_keys import SharedState
from livestage.legacy.state.optimizer_creation import (
    STAGE_NOTE,
    OptimizerCreation,
    allow_empty_optimizers,
)
from livestage.protocol.errors import InvalidInputError, LivestageError


class LegacyStageOptimizer(StageOptimizer):
    """`optimizer` is `None` only for a stage without trainable parameters."""

    _needs_optimizer = False

    def _create_objects(self, model: PipelineModel, module: nn.Module, stage: int) -> None:
        config, names = self._config, self.names
        self.optimizer = self.scheduler = None
        build_unsplit = (
            module.get_root if isinstance(module, ModuleStage) else unsplit_builders.pop(module, None)
        )
        if config.has_compute_fixes and (names or isinstance(module, ModuleStage)):
            creation = OptimizerCreation(model, module, build_unsplit)
            try:
                self._set_optimizer(model, creation.create_optimizer(not config.has_build_fixes))
            except Exception as error:
                if not self.starts_frozen or isinstance(error, MemoryError):
                    raise
                creation.undo_calls()  # It selects the trainable parameters, so PyTorch omits these too.
                self.optimizer = None
            self._view = creation.view
        elif not self.starts_frozen:
            self._set_optimizer(model, self._create_optimizer(model, module, build_unsplit))
        self._is_empty = self.optimizer is None
        if self._is_empty and config.has_compute_fixes and (config.has_build_fixes or self._needs_optimizer):
            self._set_empty_optimizer(model, module)

    def _set_empty_optimizer(self, model: PipelineModel, module: nn.Module) -> None:
        """Create an optimizer without parameters, and keep it if a hook can change `module` or `model`.

        A frozen stage always keeps it, so that its state continues when an update freezes or unfreezes it.
        """
        creation = OptimizerCreation(model, module, None)
        try:
            with allow_empty_optimizers():
                self._set_optimizer(model, optimizer := creation.create_optimizer(False))
            if self.names or creation.has_hook_on_stage(optimizer):
                return
        except MemoryError:
            raise
        except Exception:  # The stage trains nothing, so `create_optimizer` need not support it.
            pass
        creation.undo_calls()
        self.optimizer = self.scheduler = None

    def has_empty_optimizer(self) -> bool:
        """Return whether the optimizer is that of `_set_empty_optimizer`, and still trains nothing.

        Its class, groups and schedule may differ from those that `create_optimizer` gives a trained stage.
        """
        return (
            self._is_empty
            and self.optimizer is not None
            and not any(item.requires_grad for group in self.groups for item in group["params"])
        )

    def tolerates_error(self, error: Exception) -> bool:
        """Return whether to ignore `error` of the scheduler, which may need a trained stage's groups."""
        return self.has_empty_optimizer() and not isinstance(error, MemoryError | LivestageError)

    def _create_optimizer(
        self, model: PipelineModel, module: nn.Module, build_unsplit: Callable[[], nn.Module] | None
    ) -> torch.optim.Optimizer:
        """Without `compute_version`."""
        try:
            return model.create_optimizer(module)
        except (AttributeError, LookupError, TypeError, ValueError) as error:
            if build_unsplit is None:
                error.add_note(STAGE_NOTE)
                raise
        outline = create_outline(build_unsplit(), self.names)
        optimizer = model.create_optimizer(outline)
        remove_meta_parameters(optimizer)
        return optimizer

    @property
    def shared_state(self) -> MutableMapping[Any, Any]:
        """Its string keys are those of the items of `state` that are stored as attributes."""
        return SharedState(self.state) if self._config.has_compute_fixes else self.state

    def step_with_scaled_rate(self, scale: float) -> None:
        """The step of version 0.1. Adafactor, ASGD and Rprop do not follow `lr`."""
        learning_rates = [group["lr"] for group in self.groups]
        for group in self.groups:
            group["lr"] = None if group["lr"] is None else group["lr"] * scale
        if self.optimizer is not None:
            self.optimizer.step()
        # Many schedulers derive the next rate from the current one, so the scale must not stay in it.
        for group, learning_rate in zip(self.groups, learning_rates, strict=True):
            group["lr"] = learning_rate

    def step_with_scaled_update(self, scale: float) -> None:
        self._was_idle = self._is_idle()
        super().step_with_scaled_update(scale)

    def _may_step_fail(self) -> bool:
        """Without an optimizer, the call fails too, but the scale still rounds the weights."""
        return self._is_empty or self._was_idle

    def _encode_key(self, key: Any) -> Any:
        return super()._encode_key(key) if self._config.has_compute_fixes else key

    def _decode_key(self, text: str) -> str | int:
        return super()._decode_key(text) if self._config.has_compute_fixes else text

    def _is_idle(self) -> bool:
        """Return whether the step has no gradient to apply, and no hook that could unfreeze the stage."""
        hooks = (getattr(self.optimizer, f"_optimizer_step_{kind}_hooks", None) for kind in ("pre", "post"))
        return self.starts_frozen and not any(hooks) and all(item.grad is None for item in self.names)

    def get_state_values(self) -> dict[str, Any]:
        values = super().get_state_values()
        return values if self._config.has_compute_fixes else dict(values)

    def load_values(self, values: dict[str, Any]) -> None:
        """The inverse of `get_values`, for a job without `compute_version`."""
        self._settings.restore_initial()  # Removes whatever a later version added.
        stored = (values["types"], len(values["groups"]))
        if stored != (expected := (self.get_type_names(), len(self.groups))):
            raise InvalidInputError(
                f"the stored optimizer, scheduler and group count are {stored}, but the model has {expected}"
            )
        if self.scheduler is not None:
            self.scheduler.load_state_dict(values["scheduler"])
        for group, stored_group in zip(self.groups, values["groups"], strict=True):
            group.update(stored_group)
        self.load_state_values(values["optimizer"])


class ConvertingOptimizer(LegacyStageOptimizer):
    """A stage that the new revision freezes must keep its optimizer's tensors."""

    _needs_optimizer = True
