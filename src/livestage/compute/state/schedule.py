"""Brings a newly built scheduler to the position of a stored state."""

import contextlib
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple, NoReturn

import torch
from torch.optim.lr_scheduler import LambdaLR, ReduceLROnPlateau
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from livestage.compute.guards.generators import Generator, encode_generator_states, seed_generators
from livestage.compute.guards.host_inputs import SubstitutedInputs
from livestage.compute.guards.repetition import suppress_output
from livestage.compute.state.attributes import AttributeState, StoredAttributes
from livestage.compute.state.module_state import ModuleState
from livestage.compute.state.optimizer import StageOptimizer
from livestage.compute.state.values import decode_values, encode_values
from livestage.protocol.errors import InvalidInputError

CHECKPOINT_INTERVAL = 1024
"""Every recomputation stores and restores the schedule at each multiple of this position."""
_MAX_COMPARED_STEP_COUNT = 1000
_MISSING_VALUE_ERRORS = (AttributeError, LookupError, TypeError)
"""Raised by a scheduler that uses a value which only a step sets, or the trained state."""
_METADATA_PROPERTIES = ("requires_grad", "grad_fn", "dtype", "shape", "ndim")
_METADATA_GETTERS = [getattr(torch.Tensor, name).__get__ for name in _METADATA_PROPERTIES]


class _RejectingState(dict[str, Any]):
    """Replaces a parameter's optimizer state. It passes a scheduler's type checks, and reports each use."""

    def __init__(self, reject_use: Callable[[], NoReturn]) -> None:
        self._reject_use = reject_use

    def _reject(self, *args: Any, **kwargs: Any) -> NoReturn:
        self._reject_use()

    __contains__ = __getitem__ = __iter__ = __len__ = __eq__ = __ne__ = __setitem__ = _reject
    copy = get = items = keys = values = pop = setdefault = _reject


class _HiddenTensors(TorchFunctionMode):
    """Calls `reject_use` for every operation on one of `tensors`, except `_METADATA_GETTERS`."""

    def __init__(self, tensors: Iterable[torch.Tensor], reject_use: Callable[[], NoReturn]) -> None:
        super().__init__()
        self._ids, self._reject_use = set(map(id, tensors)), reject_use

    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if func not in _METADATA_GETTERS and not self._ids.isdisjoint(map(id, tree_leaves((args, kwargs)))):
            self._reject_use()
        return func(*args, **(kwargs or {}))


class ScheduleVersion(NamedTuple):
    position: int
    changes: StoredAttributes
    settings: str
    """The encoded result of `StageOptimizer.get_settings`."""
    is_deterministic: bool = True
    """Whether it depends on nothing but the position."""


class Schedule:
    """`optimizer` is newly built. `advance_scheduler` and `depends_on` leave the attributes in any state."""

    def __init__(
        self,
        optimizer: StageOptimizer,
        attributes: AttributeState,
        module_state: ModuleState,
        generators: list[tuple[str, Generator]],
        detects_handled_reads: bool,
    ) -> None:
        """`generators` are the model's global ones. `detects_handled_reads` is false for earlier releases,
        which recomputed a scheduler that tolerates the absence of the trained state.
        """
        self._detects_handled_reads, self._has_used_trained_state = detects_handled_reads, False
        self._optimizer, self._attributes, self._generators = optimizer, attributes, generators
        self._module_state = module_state
        self.initial = ScheduleVersion(0, StoredAttributes(), self._encode_settings())
        self._checkpoint = self.initial
        """The switch to a revision starts from that of the trial, which a new executor computes too."""

    def _encode_settings(self) -> str:
        return encode_values(self._optimizer.get_settings())

    def restore_version(self, version: ScheduleVersion) -> None:
        self._attributes.restore(version.changes)
        if self._optimizer.load_scheduler_state(decode_values(version.settings)["scheduler"]):
            self._attributes.restore(version.changes)

    def advance_scheduler(self, position: int) -> ScheduleVersion:
        """Return the result of `position` steps. It does not depend on earlier calls."""
        if (scheduler := self._optimizer.scheduler) is None or isinstance(scheduler, ReduceLROnPlateau):
            return self.initial._replace(is_deterministic=scheduler is None)
        if self._checkpoint.position > position:
            self._checkpoint = self.initial
        try:
            while (stop := self._checkpoint.position + CHECKPOINT_INTERVAL) <= position:
                self._checkpoint = self._advance_version(self._checkpoint, stop)
            return self._advance_version(self._checkpoint, position)
        except Exception as error:
            is_tolerated = self._optimizer.tolerates_error(error)
            if isinstance(error, ValueError) and not is_tolerated:
                raise InvalidInputError(
                    f"the schedule must extend beyond the {position} updates of the stored state: {error}"
                ) from error
            if not (is_tolerated or isinstance(error, _MISSING_VALUE_ERRORS)):
                raise
            return self.initial._replace(is_deterministic=False)

    def _advance_version(self, start: ScheduleVersion, position: int) -> ScheduleVersion:
        self.restore_version(start)
        with self._isolate_scheduler(seed=start.position):
            generator_states = encode_generator_states(self._generators)
            self._take_steps(start.position, position)
            is_deterministic = (
                start.is_deterministic and encode_generator_states(self._generators) == generator_states
            )
        changes = self._attributes.capture(keeps_unread=True)
        return ScheduleVersion(position, changes, self._encode_settings(), is_deterministic)

    def depends_on(self, attributes: StoredAttributes, position: int) -> bool:
        """Return whether the scheduler takes other steps with `attributes`, such as a stored loss."""
        if self._optimizer.scheduler is None or not attributes.values:
            return False
        results = []
        for initial in (StoredAttributes(), attributes):
            self.restore_version(self.initial)
            self._attributes.restore(initial)
            try:
                with self._isolate_scheduler():
                    for _ in range(min(position, _MAX_COMPARED_STEP_COUNT)):
                        self._optimizer.advance_scheduler(0.0)
            except Exception as error:
                if self._optimizer.tolerates_error(error) or isinstance(error, _MISSING_VALUE_ERRORS):
                    return True
                raise
            results.append(self._encode_settings())
        return results[0] != results[1]

    @contextlib.contextmanager
    def _isolate_scheduler(self, seed: int = 0) -> Iterator[None]:
        with (
            seed_generators(seed, self._generators),
            SubstitutedInputs(0, 0).intercept(),
            suppress_output(),
            self._attributes.track_reads(),
            self._hide_trained_state(),
        ):
            yield

    @contextlib.contextmanager
    def _hide_trained_state(self) -> Iterator[None]:
        """Earlier steps saw other values, and the current ones share memory with an immutable image."""
        state, parameters = self._optimizer.state, [*self._optimizer.names, *self._optimizer.placeholders]
        stored = {parameter: state[parameter] for parameter in parameters if parameter in state}
        if self._detects_handled_reads:  # A parameter without state here can have one in another stage.
            state.update(dict.fromkeys(parameters, _RejectingState(self._reject_use)))
        else:
            state.update(dict.fromkeys(stored, object()))
        self._has_used_trained_state = False
        try:
            with _HiddenTensors([*parameters, *self._module_state.buffers.values()], self._reject_use):
                yield
            if self._has_used_trained_state and self._detects_handled_reads:
                self._reject_use()  # The scheduler has caught the error.
        finally:
            for parameter in parameters:
                state.pop(parameter, None)
            state.update(stored)

    def _reject_use(self) -> NoReturn:
        self._has_used_trained_state = True
        raise LookupError(
            "a recomputed schedule has no parameters, buffers or optimizer state of earlier steps"
        )

    def _take_steps(self, start: int, stop: int) -> None:
        """Most schedulers derive each rate from the previous one, so they must take every step."""
        scheduler, skipped_count = self._optimizer.scheduler, stop - start - 1
        if type(scheduler) is LambdaLR and skipped_count > 0:
            initial, nodes = self._attributes.capture(), self._attributes.graph.nodes.values()
            descriptions = self._attributes.describe_values(nodes)
            for function in dict.fromkeys(scheduler.lr_lambdas):
                for index in range(skipped_count):
                    function(scheduler.last_epoch + 1 + index)
            if self._attributes.describe_values(nodes) == descriptions:  # The functions keep no state.
                scheduler.last_epoch += skipped_count
                scheduler._step_count += skipped_count
                start += skipped_count
            else:
                self._attributes.restore(initial)
        for _ in range(start, stop):
            self._optimizer.advance_scheduler(0.0)
