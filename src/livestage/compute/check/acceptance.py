"""The acceptance test of every new job and revision: the stages must train as the unsplit model does.

See journal/acceptance-test.md. Replay, recovery and the leader's own revisions never run it.
"""

import logging
import math
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import torch
from msgspec.structs import replace

from livestage.compute.check.splitting import RELATIVE_TOLERANCE, compute_norm, is_different, vary_rows
from livestage.compute.check.trial import ExampleStep, report_model_errors
from livestage.compute.check.unsplit import UnsplitModel, UnsplitModelError
from livestage.compute.executor import CLIPPING_EPSILON, TorchStageExecutor
from livestage.compute.guards.generators import align_draws
from livestage.compute.guards.repetition import suppress_output
from livestage.compute.partition.building import iterate_tensors
from livestage.compute.step.dense_block import is_built_in_forecaster
from livestage.compute.step.passes import MODEL_CODE_LOCK
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig, StageManifest
from livestage.protocol.records import Reduction
from livestage.storage.snapshots import SnapshotReader

MAX_TRAINED_STATE_BYTES = 1 << 30
"""Of all stages. The test needs about as much memory for this state as `check` for one stage of 1.5 GB."""
_STEP_COUNT = 3
_MAX_ROW_COUNT = 4
_UPDATE_TOLERANCE = 1e-2
_FORWARD_CAUSE = (
    "a value passes between stages through an attribute, a hook, a random generator or a shared object, or "
    "compute_loss reads another stage's layer, or state is kept in a file or another library's object; "
    "return the value from the layer, and keep state in a module"
)
_BACKWARD_CAUSE = (
    "a gradient hook, a checkpointed function or a term of the loss spans two stages; "
    "split the module elsewhere"
)
_UPDATE_CAUSE = (
    "the optimizer or the scheduler combines the parameters of several stages, or selects them by position; "
    "select them by name, and clip with max_gradient_norm"
)
_BUILD_CAUSE = "the build of a layer depends on the split; initialize it alike in every stage"

_logger = logging.getLogger(__name__)


def check_training(config: JobConfig, stages: Sequence[StageManifest], example: ExampleStep) -> None:
    """Raise `InvalidInputError` with the first result that differs from the unsplit model's."""
    if sum(stage.state_bytes for stage in stages) > MAX_TRAINED_STATE_BYTES:
        return
    config = _remove_approximations(config)
    rows = example.resize(min(example.spec.row_count, _MAX_ROW_COUNT), 1)
    failure = None
    for examples in (  # The model may reject varied values, or another row count.
        [vary_rows(rows, seed) for seed in range(_STEP_COUNT)],
        [example.resize(example.spec.row_count, 1)] * _STEP_COUNT,
    ):
        try:
            with MODEL_CODE_LOCK, suppress_output():
                _Comparison(config).run_steps(examples)
            return
        except UnsplitModelError as error:
            failure = str(error)
    _logger.warning("The stages were not compared with the unsplit model, which fails with %s", failure)


def _remove_approximations(config: JobConfig) -> JobConfig:
    """Plain PyTorch has none of them, and cannot continue from a full-state export."""
    if config.initial_snapshot is not None:
        with SnapshotReader(Path(config.initial_snapshot)) as reader:
            config = replace(config, initial_snapshot=None) if reader.is_full_state else config
    return replace(
        config, data_parallel_size=1, matmul_precision="float32", boundary_bits=32, fused_recurrence=False
    )


def _create_difference_error(result: str, cause: str) -> InvalidInputError:
    return InvalidInputError(f"{result} differs from the unsplit module's. Usually {cause}")


class _Comparison:
    """The unsplit model continues with the stages' gradients and weights, once those have been compared.

    Otherwise Adam would scale the rounding errors of a zero gradient up to a full update.
    """

    def __init__(self, config: JobConfig) -> None:
        self._config = config
        self._executors = self._create_executors()
        for executor in self._executors:
            executor.initialize()
        self._unsplit = UnsplitModel(config)

    def _create_executors(self) -> list[TorchStageExecutor]:
        stages = range(self._config.stage_count)
        executors = [TorchStageExecutor(self._config, stage, expects_pins=False) for stage in stages]
        for executor in executors:
            executor.is_replaying = True  # A repeated step would draw further random numbers.
        return executors

    def run_steps(self, examples: Sequence[ExampleStep]) -> None:
        self._compare_initial_state()
        self._unsplit.create_optimizer()
        for step, example in enumerate(examples, 1):
            if step == len(examples):
                self._reload_stages()
            try:
                with align_draws(step, self._unsplit.global_variables.generators):
                    self._compare_step(ExampleStep(replace(example.spec, step=step), example.batch))
            finally:
                for executor in self._executors:
                    executor.abort_step()
                self._unsplit.global_variables.discard_changes()

    def _reload_stages(self) -> None:
        for stage, executor in enumerate(self._create_executors()):
            with report_model_errors(f"loading the state of stage {stage}"):
                executor.load(self._executors[stage].capture())
            self._executors[stage] = executor

    def _iterate_tensors(self) -> Iterator[tuple[str, torch.Tensor, torch.Tensor]]:
        """Yield the description of each parameter and buffer, the stage's tensor, and the unsplit one."""
        expected = self._unsplit.get_tensors()
        for stage, executor in enumerate(self._executors):
            for name, tensor in iterate_tensors(executor.module):
                if name not in expected or expected[name].shape != tensor.shape:
                    raise UnsplitModelError(f"no tensor {name!r} of shape {list(tensor.shape)}")
                if not executor.built.gradients.tied.is_received(tensor):
                    yield f"{name!r} of stage {stage}", tensor, expected[name]

    def _compare_initial_state(self) -> None:
        config = self._config
        # Only a `ModuleModel` defines its initial values independently of the split.
        is_defined = config.has_build_fixes and config.stage_layers and config.initial_snapshot is None
        # The forecaster's first update replaces a snapshot's buffers with those of the job's options.
        has_constant_buffers = is_built_in_forecaster(self._executors[0].built.model)
        for name, actual, expected in self._iterate_tensors():
            if is_defined and is_different(actual.detach(), expected.detach()):
                raise _create_difference_error(f"the initial value of {name}", _BUILD_CAUSE)
            if isinstance(actual, torch.nn.Parameter) or not has_constant_buffers:
                _copy_values(expected, actual)
            if expected.is_leaf:
                expected.requires_grad_(actual.requires_grad)
        if not (config.has_build_fixes and config.stage_layers):
            for executor in self._executors:
                self._unsplit.copy_constants(executor.module)

    def _compare_step(self, example: ExampleStep) -> None:
        unsplit, prefix = self._unsplit, f"in step {example.spec.step} on the example batch,"
        initial_state = torch.get_rng_state()
        loss = unsplit.compute_loss(example.batch)
        forward_state = torch.get_rng_state()
        unsplit.compute_gradients(loss)
        # The order of the draws is defined only in the forward pass.
        has_random_gradients = not torch.equal(forward_state, torch.get_rng_state())
        unsplit.global_variables.discard_changes()
        if example.spec.step == 1 and not loss.isfinite():
            raise UnsplitModelError(f"a loss of {loss.item()}")
        torch.set_rng_state(initial_state)
        total = self._run_passes(example)
        if loss.isfinite() and (
            not math.isfinite(total.loss)
            or is_different(torch.tensor(total.loss), loss.detach(), RELATIVE_TOLERANCE)
        ):
            result = f"{prefix} the loss ({total.loss:.6g}, expected {loss.item():.6g})"
            raise _create_difference_error(result, _FORWARD_CAUSE)
        if not example.spec.has_update(total):
            raise UnsplitModelError(f"{total} in step {example.spec.step}")
        if not has_random_gradients:
            self._compare_gradients(prefix, math.sqrt(total.squared_norm))
        self._copy_gradients(total)
        previous = {name: expected.detach().clone() for name, _, expected in self._iterate_tensors()}
        update_state = torch.get_rng_state()
        unsplit.apply_update(total.loss)
        has_random_update = not torch.equal(update_state, torch.get_rng_state())
        for stage, executor in enumerate(self._executors):
            with report_model_errors(f"stage {stage}"):
                executor.apply(total)
        if not has_random_update:
            self._compare_state(prefix, previous)
        for _, actual, expected in self._iterate_tensors():
            _copy_values(expected, actual)

    def _run_passes(self, example: ExampleStep) -> Reduction:
        payload: Buffer = b""
        total, stages = Reduction(), list(enumerate(self._executors))
        for executor in self._executors:
            executor.begin_step(example.spec, example.batch)
        for stage, executor in stages:
            with report_model_errors(f"stage {stage}"):
                payload = executor.forward(0, payload)
        for stage, executor in reversed(stages):
            with report_model_errors(f"stage {stage}"):
                payload = executor.backward(0, payload)
                total = total.add(executor.finish_backward())
        return total

    def _compare_gradients(self, prefix: str, total_norm: float) -> None:
        for name, *tensors in self._iterate_tensors():
            if isinstance(tensors[0], torch.nn.Parameter):
                actual, expected = (
                    torch.zeros(()) if item.grad is None else item.grad.to_dense() for item in tensors
                )
                # A gradient that is zero in exact arithmetic consists of rounding errors.
                if is_different(actual, expected, _UPDATE_TOLERANCE * total_norm):
                    raise _create_difference_error(f"{prefix} the gradient of {name}", _BACKWARD_CAUSE)

    def _copy_gradients(self, total: Reduction) -> None:
        limit = self._config.max_gradient_norm or math.inf
        divisor = max(1.0, (math.sqrt(total.squared_norm) + CLIPPING_EPSILON) / limit)
        for _, actual, expected in self._iterate_tensors():
            if (
                isinstance(actual, torch.nn.Parameter)
                and actual.grad is not None
                and expected.grad is not None
            ):
                expected.grad = actual.grad / divisor

    def _compare_state(self, prefix: str, previous: Mapping[str, torch.Tensor]) -> None:
        for name, actual, expected in self._iterate_tensors():
            values = expected.detach().double()
            precision = torch.finfo(expected.dtype).eps if expected.is_floating_point() else 0.0
            is_parameter = isinstance(actual, torch.nn.Parameter)
            tolerance = max(8 * precision, 0.0 if is_parameter else RELATIVE_TOLERANCE) * compute_norm(values)
            tolerance += _UPDATE_TOLERANCE * compute_norm(values - previous[name].double()) + precision
            if compute_norm(actual.detach().double() - values) > tolerance:
                cause = _UPDATE_CAUSE if is_parameter else _FORWARD_CAUSE
                raise _create_difference_error(f"{prefix} the new value of {name}", cause)


def _copy_values(target: torch.Tensor, source: torch.Tensor) -> None:
    if not torch.equal(target, source):  # An expanded constant cannot be written.
        target.detach().copy_(source.detach())
