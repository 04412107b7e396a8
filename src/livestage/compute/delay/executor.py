"""The executor of a job with `update_delay = 1`. `SupervisedExecutor.select_shard` documents its rules."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from livestage.compute.delay.limits import check_stage
from livestage.compute.delay.shard_executor import ShardExecutor
from livestage.compute.delay.state import DelayedStageState
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.state.image_values import read_image_revision
from livestage.compute.step.dense_block import is_built_in_forecaster
from livestage.compute.step.gradient_slices import GradientSlices
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvariantError, check_invariant
from livestage.protocol.job import JobConfig
from livestage.protocol.records import Reduction, StepSpec
from livestage.protocol.schedule import can_overlap
from livestage.protocol.state import StateImage

_PREPARED_SHARD_EXECUTOR_COUNT = 2
"""For one shard of each open step. A further open shard waits for a build, once."""


@dataclass
class _OpenStep:
    spec: StepSpec
    shards: dict[int, ShardExecutor] = field(default_factory=dict)
    slices: GradientSlices | None = None
    """For `sum_pieces`."""


class DelayedExecutor(TorchStageExecutor):
    """It adds pieces, loads sums and applies updates. Each open shard runs in its own `ShardExecutor`."""

    _state_class = DelayedStageState

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._steps: list[_OpenStep] = []
        """The older one first. The base class has begun only that."""
        self._idle_executors: list[ShardExecutor] = []
        self._selected_step = 0
        self._selected_shard: int | None = None

    @property
    def _state(self) -> DelayedStageState:
        assert isinstance(self.built.state, DelayedStageState)
        return self.built.state

    def _build(self) -> None:
        self._close_steps()
        super()._build()
        self._is_built = False  # If the stage is refused, the next call must refuse it too.
        check_stage(self._config, self._state, self._model, self.module)
        self._state.create_sections(needs_floats=not is_built_in_forecaster(self._model))
        self._is_built = True

    def _select_precision(self, spec: StepSpec) -> None:
        """This module computes no product."""

    def prepare(self) -> None:
        super().prepare()
        if not self._has_version:
            self._state.prefault_pass_weights()
        while not self._steps and len(self._idle_executors) < _PREPARED_SHARD_EXECUTOR_COUNT:
            self._idle_executors.append(self._run_other_build(self._build_shard_executor))

    def initialize(self) -> bytes:
        """Without `prepare`, version 0's memory is too small to reuse, and two steps wait for new pages."""
        if self._expects_pins and not self._has_version:
            self.prepare()
        return super().initialize()

    def _build_shard_executor(self, config: JobConfig) -> ShardExecutor:
        executor = ShardExecutor(config, self._stage, expects_pins=False)
        executor.prepare()
        executor.built.state.module_state.bind_parameters(self._state.get_pass_tensors())  # Frees its own.
        return executor

    def load(self, image: StateImage) -> None:
        self._close_steps()
        super().load(image)

    def _close_steps(self) -> None:
        while self._steps:
            self._close_shards(self._steps.pop())

    def _close_shards(self, step: _OpenStep) -> None:
        for shard in list(step.shards):
            self._close_shard(step, shard)

    def _close_shard(self, step: _OpenStep, shard: int) -> None:
        if (executor := step.shards.pop(shard, None)) is not None:
            executor.close_shard()
            self._idle_executors.append(executor)

    def begin_step(self, spec: StepSpec, batch: Buffer) -> None:
        check_invariant(spec.is_sharded or spec.is_skipped, f"update_delay is 1, but {spec} has one shard")
        if self._steps:
            check_invariant(
                len(self._steps) == 1 and can_overlap(self._steps[0].spec, spec),
                f"step {spec.step} cannot begin while step {self._steps[0].spec.step} is in progress",
            )
        else:
            super().begin_step(spec, batch)
        self._steps.append(_OpenStep(spec))
        self.select_shard(spec.step, None)

    def select_shard(self, step: int, shard: int | None) -> None:
        self._selected_step, self._selected_shard = step, shard

    def _get_step(self) -> _OpenStep:
        for step in self._steps:
            if step.spec.step == self._selected_step:
                return step
        raise InvariantError(f"step {self._selected_step} is not in progress")

    def _get_older_step(self) -> _OpenStep:
        step = self._get_step()
        check_invariant(step is self._steps[0], f"step {step.spec.step} does not have its parent version yet")
        return step

    def _get_shard_executor(self) -> ShardExecutor:
        shards = self._get_step().shards
        if self._selected_shard not in shards:
            raise InvariantError(f"shard {self._selected_shard} of step {self._selected_step} is not open")
        return shards[self._selected_shard]

    def begin_shard(self, shard: int, batch: Buffer) -> None:
        step = self._get_step()
        check_invariant(
            step.spec.is_sharded and 0 <= shard < step.spec.shard_count, f"{step.spec} has no shard {shard}"
        )
        self._close_shard(step, shard)
        inputs = self._state.load_pass_inputs(self._steps.index(step))
        idle = self._idle_executors
        executor = idle.pop() if idle else self._run_other_build(self._build_shard_executor)
        executor.is_replaying, executor.check_rows = self.is_replaying, self.check_rows
        step.shards[shard], self._selected_shard = executor, shard
        executor.open_shard(step.spec, shard, batch, inputs)

    def forward(self, index: int, activation: Buffer) -> Buffer:
        return self._get_shard_executor().forward(index, activation)

    def backward(self, index: int, gradient: Buffer) -> Buffer:
        return self._get_shard_executor().backward(index, gradient)

    def compute_piece(self, slice_index: int) -> Buffer:
        piece, step = self._get_shard_executor().compute_piece(slice_index), self._get_step()
        if slice_index == step.spec.slice_count - 1 and self._selected_shard is not None:
            self._close_shard(step, self._selected_shard)
        return piece

    def sum_pieces(self, slice_index: int, pieces: Sequence[Buffer]) -> Buffer:
        step = self._get_step()
        step.slices = step.slices or GradientSlices(self.built, step.spec, self._custom_buffers)
        return step.slices.sum_pieces(slice_index, pieces)

    def load_sum(self, slice_index: int, payload: Buffer) -> Reduction:
        self._get_older_step()
        return super().load_sum(slice_index, payload)

    def _has_finished_shards(self) -> bool:
        return not self._steps[0].shards

    def _apply_update(self, total: Reduction) -> None:
        spec, state = self.passes.spec, self._state
        super()._apply_update(total)
        if spec.has_update(total):
            return
        if not spec.full_plan.keeps_revision or read_image_revision(state.image) == self._revision.number:
            state.skip_prediction()

    def apply(self, total: Reduction) -> bytes:
        self._close_shards(self._get_older_step())
        digest = super().apply(total)
        del self._steps[0]
        for step in self._steps:
            super().begin_step(step.spec, b"")
        return digest
