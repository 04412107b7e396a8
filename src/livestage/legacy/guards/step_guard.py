"""Runs one step's model code with the seeds, flags and hooks that its release gave it."""

import contextlib
from collections.abc import Iterator

import torch

from livestage.compute.guards.backward_code import BackwardCall, BackwardRecorder
from livestage.compute.guards.generators import seed_generators
from livestage.compute.guards.global_flags import Flags, refuse_flag_changes, use_flags
from livestage.compute.guards.host_inputs import HostInputs
from livestage.compute.guards.parameter_hooks import SuspendedHooks
from livestage.compute.guards.parameter_writes import ParameterWrites
from livestage.compute.guards.torchscript import disable_script_optimization
from livestage.compute.guards.uninitialized import zero_new_tensors
from livestage.compute.state.object_graph import Change
from livestage.compute.step.gradients import StageGradients
from livestage.compute.step.losses import Tensors
from livestage.legacy.guards.backward_code import record_backward_calls
from livestage.legacy.state.stage_state import LegacyStageState


class StepGuard:
    """Runs model code as version 0.1 did, for the steps that it committed."""

    retains_graph = False

    def __init__(self, state: LegacyStageState, flags: Flags) -> None:
        self._flags = flags
        self.writes = ParameterWrites(state.module_state.parameter_names)
        self.backward_calls: dict[str, tuple[list[BackwardCall], Tensors]] = {}
        """By name, the calls in the last microbatch that had any, and the roots that keep them valid."""

    @contextlib.contextmanager
    def run_update(self, seed: int) -> Iterator[None]:
        torch.default_generator.manual_seed(seed)
        with use_flags(self._flags):
            yield

    @contextlib.contextmanager
    def run_pass(self, seed: int) -> Iterator[None]:
        with self.run_update(seed), self.writes.intercept():
            yield

    def find_loss_side_channel(self) -> str | None:
        """Return the path of an object that the step has changed, and that `compute_loss` can reach."""
        return None

    def end_backward(self, roots: Tensors | None) -> None:
        """Called after autograd has run from `roots`, which is `None` for the whole batch's loss."""

    def check_passes(self) -> None:
        """Called after the last backward pass."""
        self.writes.discard_assignments()

    def run_parameter_hooks(self) -> None:
        """Called when the gradients are complete."""

    def close(self) -> None:
        """Called once, when the step is applied or discarded."""


class ExactStepGuard(StepGuard):
    def __init__(
        self,
        state: LegacyStageState,
        gradients: StageGradients,
        flags: Flags,
        host_inputs: HostInputs,
        is_split: bool,
        is_last: bool,
    ) -> None:
        super().__init__(state, flags)
        self._host_inputs = host_inputs
        self._state = state
        self._is_split = self.retains_graph = is_split
        self._names = state.module_state.parameter_names
        self._hooks = SuspendedHooks(self._names)
        self._new_calls: list[BackwardCall] = []
        self._gradients = gradients
        self._model_values = state.attributes.describe_values(
            state.model_nodes if is_last and is_split else ()
        )

    @contextlib.contextmanager
    def run_update(self, seed: int) -> Iterator[None]:
        state = self._state
        with (
            seed_generators(seed, state.global_variables.generators),
            state.attributes.track_reads(),
            refuse_flag_changes(self._flags),
            self._host_inputs.intercept(),
            contextlib.ExitStack() as stack,
        ):
            if state.has_compute_fixes:
                stack.enter_context(disable_script_optimization())
                stack.enter_context(zero_new_tensors())
            yield

    @contextlib.contextmanager
    def run_pass(self, seed: int) -> Iterator[None]:
        recorder = BackwardRecorder(self._new_calls, self._expose_gradient)
        with self.run_update(seed), self.writes.intercept(), record_backward_calls(recorder):
            yield

    def _expose_gradient(self, gradient: torch.Tensor) -> None:
        self._gradients.copy_saved_gradient(gradient)

    def find_loss_side_channel(self) -> str | None:
        values = self._state.attributes.describe_values(self._state.model_nodes)
        paths = [
            path for path in self._model_values | values if values.get(path) != self._model_values.get(path)
        ]
        # Whether a global cache is filled depends on the process, so there only graph tensors count.
        return min([*paths, *(change.path for change in self._find_shared_graph_tensors())], default=None)

    def _find_shared_graph_tensors(self) -> list[Change]:
        state = self._state
        changes = (
            state.attributes.graph.find_changes(state.model_nodes) + state.global_variables.find_changes()
        )
        return [change for change in changes if change.holds_graph]

    def end_backward(self, roots: Tensors | None) -> None:
        if self._is_split and roots is not None:
            for name in dict.fromkeys(call.name for call in self._new_calls):
                self.backward_calls[name] = ([call for call in self._new_calls if call.name == name], roots)
        self._new_calls.clear()

    def check_passes(self) -> None:
        """The release called the backward code again with zeros, which can have changed attributes."""
        self.writes.check_writes()
        if self.backward_calls:
            with self._state.module_state.preserve_buffers():
                for calls, _ in self.backward_calls.values():
                    for call in calls:
                        call.is_injecting()

    def run_parameter_hooks(self) -> None:
        with torch.no_grad():
            self._hooks.run_hooks()
        self.writes.check_writes()

    def close(self) -> None:
        self._hooks.resume()
        self._state.global_variables.discard_graph_tensors()
        for parameter in self._state.foreign_parameters.values():
            parameter.grad = None
