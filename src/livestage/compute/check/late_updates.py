"""Finds an optimizer that combines several stages only in later steps, as periodic global pruning does.

A stage has no other stage's parameters. So the split is wrong if the unsplit update of its tensors changes
with those.
"""

import collections
import functools
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import torch
from torch import nn

from livestage.compute.check.counter_effects import find_effective_step_count
from livestage.compute.check.splitting import RELATIVE_TOLERANCE, compute_distance, compute_norm
from livestage.compute.check.trial import suppress_model_errors
from livestage.compute.check.unsplit import UnsplitModel
from livestage.compute.state.counters import Counter, Location, find_counters, write_numbers
from livestage.compute.state.object_graph import get_user_package

_FACTOR = 4
_UPDATE_TOLERANCE = 1e-2


def has_model_code(optimizer: object, scheduler: object) -> bool:
    """Return whether an update may run other code than PyTorch's."""
    hooks = (getattr(optimizer, f"_optimizer_step_{kind}_hooks", None) for kind in ("pre", "post"))
    step = getattr(optimizer, "__dict__", {}).get("step")
    # A scheduler of PyTorch wraps `step`, and marks the wrapper.
    is_replaced = step is not None and not hasattr(step, "_wrapped_by_lr_sched")
    is_replaced |= getattr(step, "__wrapped__", None) not in (None, getattr(type(optimizer), "step", None))
    return any(hooks) or is_replaced or any(get_user_package(type(item)) for item in (optimizer, scheduler))


def find_late_dependence(
    unsplit: UnsplitModel, batch: bytes, stage_names: Sequence[Collection[str]]
) -> tuple[str, int] | None:
    """Return a tensor whose update depends on another stage, and the step count. It changes `unsplit`.

    `stage_names` has the names of each stage's parameters and buffers.
    """
    with suppress_model_errors():  # The model may reject repeated updates.
        trial = _UpdateTrial(unsplit, batch, stage_names)
        counters = trial.find_step_counters()
        if trial.find_dependent_tensor({}) is None:
            count = find_effective_step_count(counters, trial.find_dependent_tensor)
            if count is not None and trial.dependent_name is not None:
                return trial.dependent_name, count
    return None


class _UpdateTrial:
    def __init__(self, unsplit: UnsplitModel, batch: bytes, stage_names: Sequence[Collection[str]]) -> None:
        self._unsplit, self._batch = unsplit, batch
        self.dependent_name: str | None = None
        """The last result of `find_dependent_tensor` other than `None`."""
        unsplit.create_optimizer()
        self._run_step()
        self._tensors = unsplit.get_tensors()
        # Several stages can read a tensor that has several names, or that several of them list.
        use_counts = collections.Counter(map(id, self._tensors.values()))
        listed_counts = collections.Counter(name for names in stage_names for name in names)
        stages = [
            [name for name in names if listed_counts[name] == 1 == use_counts[id(self._tensors[name])]]
            for names in stage_names
        ]
        stages.sort(key=lambda names: not any(map(self._is_trained, names)))
        self._halves = [[name for names in stages[start::2] for name in names] for start in (0, 1)]

    def _is_trained(self, name: str) -> bool:
        return isinstance(self._tensors[name], nn.Parameter) and self._tensors[name].grad is not None

    def _run_step(self) -> None:
        self._unsplit.compute_gradients(loss := self._unsplit.compute_loss(self._batch))
        self._loss = loss.item()
        self._unsplit.apply_update(self._loss)

    def find_step_counters(self) -> dict[Location, Counter]:
        """Run a step, and return the numbers that it has increased by an integer. Then save the state."""
        self._graph = self._unsplit.create_object_graph()
        self._run_step()
        self._changes = self._graph.find_changes()
        self._values = {name: item.detach().clone() for name, item in self._tensors.items()}
        self._gradients = {name: self._tensors[name].grad for name in filter(self._is_trained, self._tensors)}
        return {
            location: Counter(counter.initial - counter.increment, counter.increment)
            for location, counter in find_counters([], self._changes).items()
            if counter.increment > 0 and float(counter.increment).is_integer()
        }

    def _run_update(self, numbers: Mapping[Location, Any], scaled_names: Collection[str]) -> dict[str, Any]:
        """Return the tensors after an update from the saved state."""
        self._graph.restore_initial()
        for change in self._changes:
            change.node.write_value(change.name, change.value)
        write_numbers(self._graph, numbers)
        for name, tensor in self._tensors.items():
            if not torch.equal(tensor, self._values[name]):  # An expanded constant cannot be written.
                tensor.detach().copy_(self._values[name])
        for name, gradient in self._gradients.items():
            assert gradient is not None
            self._tensors[name].grad = gradient * (_FACTOR if name in scaled_names else 1)
            if name in scaled_names:
                self._tensors[name].detach().mul_(_FACTOR)
        self._unsplit.apply_update(self._loss)
        self._unsplit.global_variables.discard_changes()
        return {name: item.detach().clone() for name, item in self._unsplit.get_tensors().items()}

    def _is_other_value(self, name: str, actual: torch.Tensor, expected: torch.Tensor) -> bool:
        tolerance = _UPDATE_TOLERANCE * compute_distance(expected, self._values[name])
        return compute_distance(actual, expected) > tolerance + RELATIVE_TOLERANCE * compute_norm(expected)

    def find_dependent_tensor(self, numbers: Mapping[Location, Any]) -> str | None:
        """Return a tensor whose update with `numbers` changes if the other half of the stages is scaled."""
        run_update = functools.partial(self._run_update, numbers)
        expected = run_update(())
        # How many numbers one layer draws changes those of the next.
        for own, other in () if self._unsplit.has_drawn else (self._halves, self._halves[::-1]):
            actual = run_update(set(other))
            for name in () if self._unsplit.has_drawn else own:
                if self._is_other_value(name, actual[name], expected[name]):
                    if not torch.equal(run_update(())[name], expected[name]):
                        return None  # The update depends on state that is not restored.
                    self.dependent_name = name
                    return name
        return None
