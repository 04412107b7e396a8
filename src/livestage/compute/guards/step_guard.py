"""Runs one step's model code, and refuses what would differ from the unsplit model or between holders."""

import contextlib
from collections.abc import Iterable, Iterator

import torch

from livestage.compute.guards.backward_code import BackwardCall, BackwardRecorder, record_backward_calls
from livestage.compute.guards.generators import seed_generators
from livestage.compute.guards.global_flags import Flags, refuse_flag_changes
from livestage.compute.guards.host_inputs import HostInputs
from livestage.compute.guards.parameter_hooks import SuspendedHooks
from livestage.compute.guards.parameter_writes import ParameterWrites
from livestage.compute.guards.torchscript import disable_script_optimization
from livestage.compute.guards.uninitialized import zero_new_tensors
from livestage.compute.state.stage_state import StageState
from livestage.compute.step.gradients import StageGradients
from livestage.compute.step.losses import Tensors, UnsplittableError
from livestage.protocol.errors import InvalidInputError


class StepGuard:
    def __init__(
        self,
        state: StageState,
        gradients: StageGradients,
        flags: Flags,
        host_inputs: HostInputs,
        is_split: bool,
    ) -> None:
        self._state, self._gradients, self._flags, self._host_inputs = state, gradients, flags, host_inputs
        self._is_split = is_split
        self._names = state.module_state.parameter_names
        self.writes = ParameterWrites(self._names)
        self.backward_calls: dict[str, tuple[list[BackwardCall], Tensors]] = {}
        """By name, the calls in the last microbatch that had any, and the roots that keep them valid."""
        self._first_changes: set[tuple[str, int, bytes]] = set()
        self._hooks = SuspendedHooks(self._names)
        self._has_gradients = False
        self._new_calls: list[BackwardCall] = []

    @contextlib.contextmanager
    def run_update(self, seed: int) -> Iterator[None]:
        state = self._state
        with (
            seed_generators(seed, state.global_variables.generators),
            state.attributes.track_reads(),
            refuse_flag_changes(self._flags),
            self._host_inputs.intercept(),
            disable_script_optimization(),
            zero_new_tensors(),
        ):
            yield

    @contextlib.contextmanager
    def run_pass(self, seed: int) -> Iterator[None]:
        recorder = BackwardRecorder(self._new_calls, self._gradients.copy_saved_gradient)
        with self.run_update(seed), self.writes.intercept(), record_backward_calls(recorder):
            yield

    def check_forward(self, index: int) -> None:
        """Called after the module has run on a microbatch."""
        if not self._is_split:
            return
        if index == 0:
            self._first_changes = self.writes.describe_changes()
        else:
            self._check_parameters_settled()

    def begin_backward(self, inputs: Iterable[torch.Tensor | None]) -> None:
        """Called before autograd runs, with the inputs of the microbatches."""
        if self._has_gradients:
            return
        self._has_gradients = True
        self._hooks.check_unchanged()
        if self._is_split and any(
            tensor is not None and tensor.grad is not None for tensor in (*inputs, *self._names)
        ):
            raise UnsplittableError("the forward pass calls backward()")

    def _check_parameters_settled(self) -> None:
        """A write that only the first microbatch makes, such as a clamp, equals the unsplit model's."""
        if changes := self.writes.describe_changes() ^ self._first_changes:
            raise UnsplittableError(f"the forward or backward pass writes parameter {min(changes)[0]!r}")

    def end_backward(self, roots: Tensors | None) -> None:
        """Called after autograd has run from `roots`, which is `None` for the whole batch's loss."""
        if self._is_split and roots is not None:
            for name in dict.fromkeys(call.name for call in self._new_calls):
                self.backward_calls[name] = ([call for call in self._new_calls if call.name == name], roots)
        self._new_calls.clear()

    def check_passes(self) -> None:
        self.writes.check_writes()
        self._hooks.check_unchanged()
        for path, parameter in self._state.foreign_parameters.items():
            if parameter.grad is not None:
                raise InvalidInputError(
                    f"{path} gets a gradient, but is not a parameter of this stage, so it is not trained; "
                    "compute such a term in the parameter's own stage, or set requires_grad=False"
                )
        if self._is_split:
            self._check_parameters_settled()
        if self.backward_calls:
            with self._state.module_state.preserve_buffers():
                for name, (calls, _) in self.backward_calls.items():
                    if any(call.is_injecting() for call in calls):
                        raise UnsplittableError(f"{name} injects a gradient, such as an auxiliary loss's")

    def run_parameter_hooks(self) -> None:
        with torch.no_grad():
            self._hooks.run_hooks()
        self.writes.check_writes()

    def close(self) -> None:
        self._hooks.resume()
        for parameter in self._state.foreign_parameters.values():
            parameter.grad = None
