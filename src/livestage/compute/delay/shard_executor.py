"""One more build of the stage. It has no version, and runs the passes and pieces of one shard at a time."""

import contextlib
from typing import Any

import torch
from torch import nn
from torch.utils._python_dispatch import TorchDispatchMode

from livestage.compute.delay.limits import check_pass_effects
from livestage.compute.delay.state import PassInputs
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.numerics.int8 import QuantizedWeight
from livestage.compute.state.attributes import StoredAttributes
from livestage.compute.state.quantized_weights import QuantizedWeights
from livestage.compute.state.stage_state import StageState
from livestage.compute.step.dense_block import is_built_in_forecaster
from livestage.compute.step.gradient_slices import GradientSlices
from livestage.protocol.digests import Buffer
from livestage.protocol.records import StepSpec


class _SharedWeights(QuantizedWeights):
    """`entries` has only the weights that `PassWeights` lacks, such as those that another stage sends."""

    def __init__(self) -> None:
        super().__init__()
        self.shared: dict[nn.Parameter, QuantizedWeight] = {}

    def reserve_entry(self, parameter: nn.Parameter) -> QuantizedWeight:
        return self.shared.get(parameter) or super().reserve_entry(parameter)

    def quantize_weight(self, parameter: nn.Parameter) -> QuantizedWeight:
        """A sharded step refuses a pass that writes a parameter."""
        return self.shared.get(parameter) or super().quantize_weight(parameter)


class _PassState(StageState):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.quantized_weights: _SharedWeights = _SharedWeights()

    def bind_inputs(self, inputs: PassInputs) -> None:
        weights, context = inputs
        self._buffer, self._stored_attributes = (
            weights.tensors,
            StoredAttributes(context.discarded_attributes),
        )
        self.restore_version()
        self._assigned_buffers.record_version()
        self.schedule_exchange.set_version(context.schedule_digest, context.schedule)
        cache, parameters = self.quantized_weights, self.module_state.parameters
        cache.shared = {parameters[entry]: weight for entry, weight in weights.quantized.items()}
        cache.entries = {key: entry for key, entry in cache.entries.items() if key not in cache.shared}
        cache.invalidate_entries()
        cache.bind_parameters(self._entries)

    def find_gradient_storage(self) -> dict[nn.Parameter, torch.Tensor]:
        return {}


class _SkippedParameterWrites(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Leaves the pages of new parameters untouched, which makes a large build about ten times as fast."""

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def __torch_dispatch__(self, operator: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if operator._schema.is_mutable and isinstance(args[0], nn.Parameter):
            return args[0]
        return operator(*args, **kwargs or {})


class ShardExecutor(TorchStageExecutor):
    """A shard is `open_shard`, the passes, the pieces and `close_shard`."""

    _state_class = _PassState

    def prepare(self) -> None:
        """Another model's build may compute a constant from its initial weights, or from later draws."""
        is_built_in = is_built_in_forecaster(self._model)
        with _SkippedParameterWrites() if is_built_in else contextlib.nullcontext():  # type: ignore[no-untyped-call]
            self._build()

    def open_shard(self, spec: StepSpec, shard: int, batch: Buffer, inputs: PassInputs) -> None:
        state = self.built.state
        assert isinstance(state, _PassState)
        state.global_variables.accept_changes()
        state.bind_inputs(inputs)
        self._piece_count = 0
        self._slices = GradientSlices(self.built, spec, self._custom_buffers)
        self._begin_run(spec, shard, batch, reads_host=not self.is_replaying)

    def compute_piece(self, slice_index: int) -> Buffer:
        piece = super().compute_piece(slice_index)
        if slice_index == 0 and self.built.state.contract is not None:
            check_pass_effects(self.built.state)
        return piece

    def close_shard(self) -> None:
        self._end_step()
        self.built.state.global_variables.discard_changes()
