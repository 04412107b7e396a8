"""Builds the stage in the executor, and creates version 0 from the job's seed."""

import math

from livestage.protocol.errors import CorruptDataError
from livestage.protocol.executors import ExecutorExitError, TemplateRefusalError
from livestage.protocol.messages import View
from livestage.protocol.state import StageExecutor, StateImage
from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker.actions import ComputeTask, TaskFinished
from livestage.worker.context import StageContext


class BuildTask(ComputeTask):
    """A call that builds the stage's module."""


class _PrepareExecutor(BuildTask):
    def run(self, executor: StageExecutor) -> None:
        executor.prepare()


class _CreateInitialState(BuildTask):
    def run(self, executor: StageExecutor) -> StateImage:
        executor.initialize()
        return executor.capture()


class StageBuilder:
    def __init__(self, context: StageContext) -> None:
        self._context = context
        self._initialize_time = -math.inf
        """When version 0 may be created. Infinite while that runs."""
        self._has_wrong_digest = False

    def can_initialize(self, view: View) -> bool:
        """A revision's code may give another version 0, so it is tried once, and only without a source."""
        if view.revision is not None and (self._has_wrong_digest or view.get_other_holders()):
            return False
        return not (view.head or self._context.manifest.config.initial_snapshot)

    def prepare_executor(self) -> None:
        """Build the module, and leave memory for an image, while that image is read or copied."""
        self._context.outbox.start_task(_PrepareExecutor())

    def create_initial_state(self) -> None:
        if self._context.outbox.now >= self._initialize_time and self._context.report.refusal is None:
            self._initialize_time = math.inf
            self._context.outbox.start_task(_CreateInitialState())

    def handle_task(self, event: TaskFinished, view: View) -> StateImage | None:
        """Return version 0 if `event` created it. A server that cannot build the stage refuses the job."""
        context, result = self._context, event.result
        if isinstance(event.task, _CreateInitialState):
            self._initialize_time = context.outbox.now + TIMEOUTS.retry_s
        if isinstance(result, StateImage):
            digest, expected = (
                result.descriptor.compute_state_digest(),
                context.manifest.stages[context.stage].initial_digest,
            )
            if digest == expected:
                return result
            self._has_wrong_digest = True
            if view.revision is not None:
                return None
            result = CorruptDataError(
                f"its initial state has digest {digest.hex()}; expected {expected.hex()}"
            )
        if isinstance(result, Exception) and not isinstance(result, ExecutorExitError | TemplateRefusalError):
            context.report.record_refusal(f"cannot build stage {context.stage}: {result}")
        return None
