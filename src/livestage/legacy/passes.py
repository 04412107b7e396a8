"""One stage's forward and backward passes in a committed step of an earlier release."""

import contextlib
import functools
import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import safetensors.torch
import torch
from torch import nn
from torch.utils._pytree import tree_leaves

from livestage.compute.guards.global_flags import Flags, use_flags
from livestage.compute.guards.host_inputs import HostInputs
from livestage.compute.model import PipelineModel
from livestage.compute.numerics import _native
from livestage.compute.numerics.convolution import are_native_convolutions_enabled
from livestage.compute.numerics.fast_operators import are_fast_operators_enabled
from livestage.compute.numerics.threaded_operators import install_threaded_operators
from livestage.compute.partition.forward_run import run_factory
from livestage.compute.step.aliases import create_views, merge_aliases
from livestage.compute.step.batch_edits import BatchEdits
from livestage.compute.step.dense_block import is_built_in_forecaster
from livestage.compute.step.gradients import StageGradients
from livestage.compute.step.losses import (
    Tensors,
    UnsplittableError,
    compute_scalar_loss,
    declares_loss_weight,
    find_row_mismatch,
    free_joined_output,
    join_outputs,
    normalize_loss_weights,
    zero_backward_pass,
)
from livestage.compute.step.passes import MODEL_CODE_LOCK, Phase, derive_seed
from livestage.compute.tensors import (
    PayloadLayout,
    decode_arguments,
    encode_gradients,
    encode_payload,
)
from livestage.legacy.forward_run import LegacyForwardRun
from livestage.legacy.guards.changed_attributes import ChangedAttributes
from livestage.legacy.guards.step_guard import ExactStepGuard, StepGuard
from livestage.legacy.state.stage_state import LegacyStageState
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import CorruptDataError, InvariantError
from livestage.protocol.job import JobConfig
from livestage.protocol.records import LossMode, StepSpec
from livestage.protocol.releases import Release, get_release
from livestage.protocol.schedule import StagePass, get_microbatch_rows, get_pass, get_shard_microbatches

MAX_RETAINED_OUTPUT_BYTES = 64 << 20
"""It determines the order of the last stage's passes, and so is part of a sharded job's bits."""


@dataclass(frozen=True)
class LegacyStage:
    config: JobConfig
    index: int
    model: PipelineModel
    module: nn.Module
    state: LegacyStageState
    gradients: StageGradients
    flags: Flags
    """As the model's import, constructor and `build_stage` left them."""

    @property
    def is_first(self) -> bool:
        return self.index == 0

    @property
    def is_last(self) -> bool:
        return self.index == self.config.stage_count - 1

    @functools.cached_property
    def changed_attributes(self) -> ChangedAttributes:
        return ChangedAttributes(self.module, self.state, self.index)


@dataclass
class _Microbatch:
    inputs: Tensors
    """The leaves whose gradients go to the previous stage."""
    roots: Tensors
    """Where the backward pass starts. Empty once that has run."""
    rows: dict[str, torch.Tensor]
    output: Any = None
    """The last stage's output, until the loss is computed."""
    loss_gradients: Tensors | None = None
    """In the last stage, the gradients of `roots`."""
    saved_tensors: list[list[torch.Tensor]] = field(default_factory=list)
    """For each of `StageGradients.direct_blocks`, if the forward pass has run those."""


class LegacyStepPasses:
    """The last stage joins its outputs and computes one loss, unless each microbatch has a loss weight.

    With weights, a microbatch's loss and backward pass directly follow its forward pass, which frees its
    output. `backward` then only returns the result. That halves the rate of the pipeline's forward passes, so
    a sharded step does it only if a shard's outputs exceed `MAX_RETAINED_OUTPUT_BYTES`.
    """

    def __init__(
        self, stage: LegacyStage, spec: StepSpec, shard: int | None, batch: Buffer, host_inputs: HostInputs
    ) -> None:
        """If `shard` is `None`, there are no passes, and only the update runs model code."""
        self.spec = spec
        self.shard = shard
        self.loss = 0.0
        self._stage = stage
        self._batch: dict[str, torch.Tensor] = {}
        if shard is not None and not spec.is_skipped and (stage.is_first or stage.is_last):
            self._batch = dict(sorted(safetensors.torch.load(bytes(batch)).items()))
            row_counts = {len(tensor) for tensor in self._batch.values()}
            if row_counts != {spec.row_count} or spec.microbatch_count > spec.row_count:
                raise CorruptDataError(f"the batch has row counts {row_counts}, which do not fit {spec}")
        self._row_counts = [len(get_microbatch_rows(spec, index)) for index in range(spec.microbatch_count)]
        self._is_int8 = spec.full_plan.matmul_precision == "int8"
        if self._is_int8:
            install_threaded_operators()
        self._has_native_convolutions = (
            spec.loss_mode is not LossMode.MICROBATCH_MEAN and get_release(spec) is not Release.AC6E081
        )
        self._has_fixes = stage.config.has_compute_fixes
        self._is_built_in = is_built_in_forecaster(stage.model)
        cache_code = stage.state.global_variables.cache_code
        self._create_run = functools.partial(LegacyForwardRun, self._has_fixes, cache_code)
        self._pass_count = 0
        self._microbatches: dict[int, _Microbatch] = {}
        self._loss_weights: list[float] | None = None
        self._declared_weights: list[float] = []
        self._is_backward_immediate = False
        self._has_shared_rows = stage.is_first
        """Whether `get_inputs` or a module may have edited the microbatches' rows."""
        self.guard = (
            StepGuard(stage.state, stage.flags)
            if spec.loss_mode is LossMode.MICROBATCH_MEAN
            else ExactStepGuard(
                stage.state,
                stage.gradients,
                stage.flags,
                host_inputs,
                spec.microbatch_count > 1,
                stage.is_last,
            )
        )

    @contextlib.contextmanager
    def run_model_code(self, phase: Phase, index: int = 0) -> Iterator[None]:
        with MODEL_CODE_LOCK, self._create_guard_context(phase, index):
            token = are_fast_operators_enabled.set(self._is_int8)
            convolution_token = are_native_convolutions_enabled.set(self._has_native_convolutions)
            run_token = run_factory.set(self._create_run)
            try:
                yield
            finally:
                run_factory.reset(run_token)
                are_native_convolutions_enabled.reset(convolution_token)
                are_fast_operators_enabled.reset(token)

    def _create_guard_context(self, phase: Phase, index: int) -> contextlib.AbstractContextManager[None]:
        if self._is_built_in and phase in (Phase.FORWARD, Phase.BACKWARD):
            return use_flags(
                self._stage.flags
            )  # Its passes draw no random numbers, and have no side effects.
        seed = derive_seed(self._stage.config, phase, self._stage.index, self.spec.step, index)
        return self.guard.run_update(seed) if phase is Phase.UPDATE else self.guard.run_pass(seed)

    def _check_order(self, stage_pass: StagePass | None) -> None:
        if self.shard is None or stage_pass != get_pass(self.spec, self._pass_count, self.shard):
            raise InvariantError(
                f"{stage_pass or 'finish_backward'} is out of order after {self._pass_count} passes"
            )

    def _begin_pass(self, stage_pass: StagePass) -> None:
        if self._is_int8:  # A float32 stage may be too small to use the threads.
            _native.wake_threads()
        self._check_order(stage_pass)

    def _copy_rows(self, index: int) -> dict[str, torch.Tensor]:
        # Copies, because an in-place operator on one view would invalidate the graphs of the others.
        rows = get_microbatch_rows(self.spec, index)
        return {name: tensor[rows.start : rows.stop].clone() for name, tensor in self._batch.items()}

    def forward(self, index: int, activation: Buffer) -> Buffer:
        self._begin_pass(StagePass(True, index))
        stage = self._stage
        inputs, layout = ([], PayloadLayout()) if stage.is_first else decode_arguments(activation)
        microbatch = self._microbatches[index] = _Microbatch(inputs, [], self._copy_rows(index))
        if self._pass_count == 0:
            stage.gradients.load_tied_weights(layout.get("tied", {}))
        blocks = stage.gradients.direct_blocks
        if blocks and (hidden := inputs[0]) is not None and blocks[0].supports_input(hidden):
            payload = self._run_direct_forward(microbatch, hidden)
        else:
            payload = self._run_forward(index, layout)
        self._pass_count += 1
        return payload

    def _run_direct_forward(self, microbatch: _Microbatch, hidden: torch.Tensor) -> Buffer:
        for block in self._stage.gradients.direct_blocks:
            hidden, saved_tensors = block.run_forward(hidden)
            microbatch.saved_tensors.append(saved_tensors)
        microbatch.roots = [hidden.requires_grad_()]
        return encode_payload(microbatch.roots, bits=self.spec.full_plan.boundary_bits)

    def _run_forward(self, index: int, layout: PayloadLayout) -> Buffer:
        stage, microbatch = self._stage, self._microbatches[index]
        payload, output_layout = b"", None
        with self.run_model_code(Phase.FORWARD, index):
            arguments = _receive_arguments(microbatch, layout, may_be_written=not self._is_built_in)
            if stage.is_last:
                microbatch.output = self._run_module(index, arguments)
                self._has_shared_rows |= "batch" in layout
                if self._pass_count == 0:
                    self._loss_weights = self._choose_loss_weights(microbatch.output)
                    self._is_backward_immediate = self._should_free_outputs(microbatch.output)
                if self._loss_weights is not None:
                    self._check_loss_weight(index)
                    self._add_weighted_loss(microbatch, self._loss_weights[index])
            elif self.spec.loss_mode is LossMode.MICROBATCH_MEAN:
                microbatch.roots = _list_tensors(self._run_module(index, arguments))
                payload = encode_payload(microbatch.roots)
            else:
                edited_names = [name for name, is_edited in layout.get("batch", {}).items() if is_edited]
                edits = BatchEdits(microbatch.rows, edited_names)
                outputs = _list_tensors(self._run_module(index, arguments))
                output_layout = _select_roots(microbatch, outputs, edits, self._has_fixes)
        if output_layout is not None:
            bits = self.spec.full_plan.boundary_bits
            if self._pass_count == 0 and stage.gradients.tied.output_names:
                output_layout["tied"] = stage.gradients.tied.encode_weights(layout.get("tied", {}), bits)
            if index == get_shard_microbatches(self.spec, self.shard or 0)[-1]:
                self._add_changes(output_layout, layout, is_forward=True)
            payload = encode_payload(microbatch.roots, output_layout, bits)
        if self._is_backward_immediate:
            self._run_backward(index, microbatch.loss_gradients or [])
        return payload

    def _add_changes(self, layout: PayloadLayout, received: PayloadLayout, is_forward: bool) -> None:
        if (
            self._has_fixes
            and not self._is_built_in
            and (
                changed := self._stage.changed_attributes.list_changes(is_forward)
                | received.get("changed", {})
            )
        ):
            layout["changed"] = changed

    def _run_module(self, index: int, arguments: Tensors) -> Any:
        if self._stage.is_first:
            arguments = _list_tensors(self._stage.model.get_inputs(self._microbatches[index].rows))
        return self._stage.module(*arguments)

    def _check_loss_weight(self, index: int) -> None:
        """The weights were computed before the later microbatches ran, and so from the unedited batch."""
        if self._declared_weights and self._has_shared_rows:
            weight = float(self._stage.model.compute_loss_weight(self._microbatches[index].rows))
            if weight != self._declared_weights[index] and not math.isnan(weight):
                raise UnsplittableError("an edit of the batch changes the result of compute_loss_weight")

    def _get_row_weights(self) -> list[float]:
        return [row_count / self.spec.row_count for row_count in self._row_counts]

    def _choose_loss_weights(self, first_output: Any) -> list[float] | None:
        model, spec = self._stage.model, self.spec
        if spec.loss_mode is LossMode.MICROBATCH_MEAN or spec.microbatch_count == 1:
            return self._get_row_weights()
        if declares_loss_weight(model):
            microbatches = map(self._copy_rows, range(spec.microbatch_count))
            self._declared_weights = [float(model.compute_loss_weight(rows)) for rows in microbatches]
            if self._has_fixes and not any(self._declared_weights):
                return self._get_row_weights()  # `compute_loss` decides whether that loss is 0 or NaN.
            return normalize_loss_weights(self._declared_weights)
        if spec.is_sharded:
            return self._get_row_weights()
        if spec.loss_mode is LossMode.WHOLE_BATCH_IF_JOINABLE and (
            find_row_mismatch(first_output, self._row_counts[0]) or self.guard.find_loss_side_channel()
        ):
            return self._get_row_weights()
        return None

    def _should_free_outputs(self, first_output: Any) -> bool:
        if not self.spec.is_sharded:
            return self._loss_weights is not None
        leaves = [leaf for leaf in tree_leaves(first_output) if leaf is not None]
        if not all(isinstance(leaf, torch.Tensor) for leaf in leaves):
            return True  # The size of another object is unknown.
        size = sum(leaf.numel() * leaf.element_size() for leaf in leaves)
        return bool(size * len(get_shard_microbatches(self.spec, 0)) > MAX_RETAINED_OUTPUT_BYTES)

    def _add_weighted_loss(self, microbatch: _Microbatch, weight: float) -> None:
        if weight != 0:  # The mean over no elements is NaN.
            loss = compute_scalar_loss(self._stage.model, microbatch.output, microbatch.rows)
            self.loss += loss.item() * weight
            microbatch.roots = [loss * weight]
        elif self._has_fixes:
            microbatch.roots = [*self._create_masked_roots(microbatch)]
        microbatch.output = None
        microbatch.loss_gradients = [torch.ones_like(root) for root in microbatch.roots if root is not None]

    def _create_masked_roots(self, microbatch: _Microbatch) -> list[torch.Tensor]:
        """Unsplit, a parameter that only masked rows use has a zero gradient, and so momentum and decay."""
        values: list[Any] = []
        with contextlib.suppress(Exception):  # A loss need not be defined without elements.
            values = [compute_scalar_loss(self._stage.model, microbatch.output, microbatch.rows)]
        if not any(loss.requires_grad for loss in values):
            values = tree_leaves(microbatch.output)
        roots = [item.sum() for item in values if isinstance(item, torch.Tensor) and item.requires_grad]
        zero_backward_pass(roots)
        return roots

    def _compute_loss(self) -> None:
        try:
            self._compute_joined_loss()
        except Exception:
            if self.spec.loss_mode is not LossMode.WHOLE_BATCH_IF_JOINABLE:
                raise
            for microbatch, weight in zip(self._microbatches.values(), self._get_row_weights(), strict=True):
                self._add_weighted_loss(microbatch, weight)

    def _compute_joined_loss(self) -> None:
        if (path := self.guard.find_loss_side_channel()) is not None:
            raise UnsplittableError(
                f"the last stage's forward pass changes {path}, which compute_loss can read"
            )
        microbatches = list(self._microbatches.values())
        output, leaves = join_outputs([item.output for item in microbatches], self._row_counts)
        rows = [item.rows if self._has_shared_rows else {} for item in microbatches]
        try:
            shared_rows, row_leaves = join_outputs(rows, self._row_counts)
        except UnsplittableError as error:
            raise UnsplittableError("get_inputs puts a value without rows in the batch") from error
        batch = shared_rows or self._batch
        if self.spec.loss_mode is LossMode.WHOLE_BATCH:  # The other mode may need the outputs again.
            for microbatch, own_leaves in zip(microbatches, leaves, strict=True):
                microbatch.output = list(map(free_joined_output, tree_leaves(microbatch.output), own_leaves))
        loss = compute_scalar_loss(self._stage.model, output, batch)
        del output  # The backward pass of a cross-entropy does not need the logits.
        if self.spec.loss_mode is LossMode.WHOLE_BATCH_IF_JOINABLE and all(map(may_be_time_major, leaves)):
            self._check_row_order(loss, leaves)
        if loss.requires_grad:
            with self._stage.gradients.defer_weight_gradients():
                torch.autograd.backward(loss)
            self._separate_gradients()
        self.guard.end_backward(None)
        self.loss = loss.item()
        for index, microbatch in enumerate(microbatches):
            microbatch.roots, microbatch.output = tree_leaves((microbatch.output, rows[index])), None
            microbatch.loss_gradients = _list_gradients(leaves[index] + row_leaves[index])

    def _check_row_order(self, joined_loss: torch.Tensor, leaves: list[Tensors]) -> None:
        """In any weighted mean, a microbatch's gradient is a multiple of its own loss's gradient."""
        gradients = [compute_flat_gradient(joined_loss, own_leaves) for own_leaves in leaves]
        index = int(torch.stack([gradient.norm() for gradient in gradients]).argmax())
        output, (own_leaves,) = join_outputs([self._microbatches[index].output], [self._row_counts[index]])
        own_loss = compute_scalar_loss(self._stage.model, output, self._copy_rows(index))
        joined, own = gradients[index], compute_flat_gradient(own_loss, own_leaves)
        if not torch.allclose(joined / joined.norm(), own / own.norm(), atol=1e-4):
            raise UnsplittableError("the first dimension of the last stage's output is not the rows")

    def backward(self, index: int, gradient: Buffer) -> Buffer:
        self._begin_pass(StagePass(False, index))
        microbatch = self._microbatches[index]
        input_gradients = None
        gradients, layout = ([], PayloadLayout()) if self._stage.is_last else decode_arguments(gradient)
        if microbatch.saved_tensors:
            input_gradients = self._run_direct_backward(microbatch, gradients)
        elif not self._stage.is_last:
            self._run_backward(index, gradients)
        elif not self._is_backward_immediate:
            if self._loss_weights is None and index == 0:
                with self.run_model_code(Phase.LOSS):
                    self._compute_loss()
            self._run_backward(index, microbatch.loss_gradients or [])
        del self._microbatches[index]
        self._pass_count += 1
        bits, tied = self.spec.full_plan.boundary_bits, {}
        if not self._microbatches:
            tied = self._stage.gradients.sum_tied_gradients(layout.get("tied", {}), bits)
        if self._stage.is_first:
            return b""
        input_gradients = input_gradients or _list_gradients(microbatch.inputs)
        output_layout = PayloadLayout(tied=tied) if tied else PayloadLayout()
        if not self._microbatches:
            self._add_changes(output_layout, layout, is_forward=False)
        return encode_gradients(input_gradients, bits, output_layout)

    def _run_direct_backward(self, microbatch: _Microbatch, gradients: Tensors) -> Tensors:
        if not (pairs := _pair_gradients(microbatch.roots, gradients)):
            return [None]
        gradient = pairs[0][1]
        for block in reversed(self._stage.gradients.direct_blocks):
            gradient = block.run_backward(microbatch.saved_tensors.pop(), gradient)
        return [gradient]

    def _run_backward(self, index: int, gradients: Tensors) -> None:
        microbatch = self._microbatches[index]
        if pairs := _pair_gradients(microbatch.roots, gradients):
            roots, root_gradients = zip(*pairs, strict=True)
            with self.run_model_code(Phase.BACKWARD, index), self._stage.gradients.defer_weight_gradients():
                # `torch.autograd.backward` would repeat the checks of `_pair_gradients`.
                torch.autograd.Variable._execution_engine.run_backward(
                    roots,
                    root_gradients,
                    keep_graph=self.guard.retains_graph,
                    create_graph=False,
                    inputs=(),
                    allow_unreachable=True,
                    accumulate_grad=True,
                )
            self.guard.end_backward(microbatch.roots)
            self._separate_gradients()
        microbatch.roots = []

    def _separate_gradients(self) -> None:
        if self._has_fixes:
            self._stage.gradients.separate_gradients()

    def check_passes(self) -> None:
        self._check_order(None)
        with self.run_model_code(Phase.FINISH), self._stage.gradients.defer_weight_gradients():
            self.guard.check_passes()

    def run_parameter_hooks(self) -> None:
        with self.run_model_code(Phase.FINISH):
            self.guard.run_parameter_hooks()


def _receive_arguments(microbatch: _Microbatch, layout: PayloadLayout, may_be_written: bool) -> Tensors:
    """Return the module's arguments, and put the batch tensors that follow them in `microbatch.rows`."""
    # Autograd forbids in-place operators on a leaf, such as ReLU(inplace=True).
    tensors = [
        item.clone() if may_be_written and item is not None and item.requires_grad else item
        for item in microbatch.inputs
    ]
    if "views" in layout:
        tensors = create_views(tensors, layout["views"])
    names = layout.get("batch", {})
    argument_count = len(tensors) - len(names)
    for name, tensor in zip(names, tensors[argument_count:], strict=True):
        if tensor is None:
            raise CorruptDataError(f"tensor payload lacks batch tensor {name!r}")
        microbatch.rows[name] = tensor
    return tensors[:argument_count]


def _select_roots(
    microbatch: _Microbatch, outputs: Tensors, edits: BatchEdits, names_bases: bool
) -> PayloadLayout:
    names = edits.select_tensors(outputs)
    microbatch.roots, views = merge_aliases(
        [*outputs, *(microbatch.rows[name] for name in names)], names_bases
    )
    layout = PayloadLayout() if views is None else PayloadLayout(views=views)
    if names:
        layout["batch"] = names
    return layout


def _list_tensors(value: object) -> Tensors:
    return list(value) if isinstance(value, tuple) else [value]  # type: ignore[list-item]


def _list_gradients(leaves: Tensors) -> Tensors:
    return [None if leaf is None else leaf.grad for leaf in leaves]


def _pair_gradients(outputs: Tensors, gradients: Tensors) -> list[tuple[torch.Tensor, torch.Tensor]]:
    """Return the outputs that have a gradient, with it."""
    if len(gradients) != len(outputs):
        raise CorruptDataError(f"gradient payload has {len(gradients)} tensors, expected {len(outputs)}")
    pairs = []
    for output, gradient in zip(outputs, gradients, strict=True):
        if gradient is None or output is None or not output.requires_grad:
            continue
        if (gradient.dtype, gradient.shape) != (output.dtype, output.shape):
            raise CorruptDataError(
                f"gradient is {gradient.dtype} {list(gradient.shape)}, "
                f"expected {output.dtype} {list(output.shape)}"
            )
        pairs.append((output, gradient))
    return pairs


def may_be_time_major(output: Any) -> bool:
    return any(
        isinstance(leaf, torch.Tensor) and leaf.ndim > 2 and leaf.shape[0] == leaf.shape[1]
        for leaf in tree_leaves(output)
    )


def compute_flat_gradient(loss: torch.Tensor, leaves: Tensors) -> torch.Tensor:
    inputs = [leaf for leaf in leaves if leaf is not None and leaf.requires_grad]
    gradients = torch.autograd.grad(loss, inputs, retain_graph=True, materialize_grads=True)
    return torch.cat([gradient.flatten() for gradient in gradients])
