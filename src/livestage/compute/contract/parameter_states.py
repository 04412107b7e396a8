"""The optimizer's state of each parameter, as the other stages see it.

Model code may take a step count from the state of the model's first parameter. So a step's payloads carry the
counters of all states, and describe their other tensors, which become meta tensors.
"""

import contextlib
from collections import deque
from collections.abc import Iterator, Sequence
from typing import Any

import torch

from livestage.compute.state.attribute_values import UnsupportedValueError, decode_attribute, encode_attribute
from livestage.compute.state.object_graph import ObjectGraph
from livestage.compute.state.optimizer import StageOptimizer
from livestage.compute.state.values import decode_values, encode_values
from livestage.protocol.errors import InvalidInputError

StateSummary = tuple[int, str, list[str]]
"""The index of an optimizer, an encoded state, and the names of the parameters that have it."""
_COUNTER_KEYS = frozenset({"step", "mu_product", "eta", "mu"})
"""The tensors of `torch.optim` that depend only on the step count."""


def _hide_tensors(value: Any, key: object = None) -> Any:
    if torch.is_tensor(value):
        is_counter = value.ndim == 0 and (key in _COUNTER_KEYS or not value.is_floating_point())
        return value.clone() if is_counter else torch.empty(value.shape, dtype=value.dtype, device="meta")
    if isinstance(value, dict):
        return {name: _hide_tensors(item, name) for name, item in value.items()}
    if isinstance(value, deque):
        return deque(map(_hide_tensors, value), value.maxlen)
    if isinstance(value, list | tuple):
        return (list if isinstance(value, list) else tuple)(map(_hide_tensors, value))
    return value


class ParameterStates:
    def __init__(self, optimizer: StageOptimizer, graph: ObjectGraph) -> None:
        self._optimizer, self._graph = optimizer, graph
        wrapped = (item for item in graph.objects.values() if isinstance(item, torch.optim.Optimizer))
        states = (optimizer.state, *(vars(item).get("state", {}) for item in wrapped))
        self.states = list({id(item): item for item in states}.values())
        """Those of the optimizer and of the optimizers that it wraps."""

    def summarize_own(self) -> list[StateSummary]:
        names: dict[tuple[int, str], list[str]] = {}
        for index, state in enumerate(self.states):
            for name, parameter in self._optimizer.whole_parameters.items():
                if not parameter.is_meta and parameter in state:
                    names.setdefault((index, self._encode_state(state[parameter], name)), []).append(name)
        return [(index, text, items) for (index, text), items in names.items()]

    def _encode_state(self, state: Any, name: str) -> str:
        tensors: list[torch.Tensor] = []
        try:
            data = encode_attribute(_hide_tensors(state), self._graph, tensors)
        except UnsupportedValueError as error:
            raise InvalidInputError(f"the optimizer's state of {name!r} has a {error}") from None
        return encode_values({"data": data, "tensors": tensors})

    @contextlib.contextmanager
    def add_others(self, summaries: Sequence[StateSummary]) -> Iterator[None]:
        """Afterwards the placeholders have their built state again, which no image stores."""
        placeholders, parameters = self._optimizer.placeholders, self._optimizer.whole_parameters
        built = [{key: state[key] for key in placeholders if key in state} for state in self.states]
        for state, items in zip(self.states, built, strict=True):
            state.update({key: _hide_tensors(item) for key, item in items.items()})
        for index, text, names in summaries:
            values = decode_values(text)
            for name in names:
                if index < len(self.states) and name in parameters and parameters[name].is_meta:
                    state = decode_attribute(values["data"], self._graph, values["tensors"])
                    self.states[index][parameters[name]] = state
        try:
            yield
        finally:
            for state, items in zip(self.states, built, strict=True):
                for parameter in placeholders:
                    state.pop(parameter, None)
                state.update(items)
