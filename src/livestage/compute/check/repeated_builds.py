"""Tests that a worker, which builds only its own stage, gets the manifest's version 0."""

from collections.abc import Sequence

from torch import nn

from livestage.compute.check.trial import free_stage, report_model_errors
from livestage.compute.executor import TorchStageExecutor, construct_model
from livestage.compute.guards.generators import get_generator_state, set_generator_state
from livestage.compute.guards.global_variables import GlobalVariables
from livestage.compute.guards.repetition import suppress_output
from livestage.compute.step.dense_block import is_built_in_forecaster
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig, StageManifest


def rebuild_stage(config: JobConfig, stage: int, expected: StageManifest) -> TorchStageExecutor:
    """Return an executor with a new model object. Raise `InvalidInputError` unless it gets version 0."""
    executor = TorchStageExecutor(config, stage, expects_pins=False)
    executor.prepare()
    if executor.initialize() != expected.initial_digest:
        raise InvalidInputError(
            "two builds gave different initial weights; the build may use a generator or a counter that an "
            "earlier build has advanced, a file or a library's state. Draw the weights from the default "
            "generators, create the generator in the build, or use initial_snapshot"
        )
    return executor


class RepeatedBuilds:
    """Create it before the first build, while the model's global generators are as the import left them."""

    def __init__(self, config: JobConfig) -> None:
        model = construct_model(config)
        self._has_user_code = not is_built_in_forecaster(model)
        generators = GlobalVariables(model, nn.Module()).generators
        self._generator_states = [(item, get_generator_state(item)) for _, item in generators]

    def check_stages(self, config: JobConfig, stages: Sequence[StageManifest]) -> None:
        for stage, expected in enumerate(stages if self._has_user_code else ()):
            for generator, state in self._generator_states:
                set_generator_state(generator, state)
            with report_model_errors(f"stage {stage}"), suppress_output():
                free_stage(rebuild_stage(config, stage, expected))
