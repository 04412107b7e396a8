"""The executor of one stage and revision in a replay."""

import contextlib
import os
from functools import partial

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.numerics import get_core_count
from livestage.executor.handle import ExecutorProcess, ProcessExecutor
from livestage.executor.template import ExecutorTemplate, find_other_interpreter
from livestage.protocol.job import JobManifest
from livestage.protocol.state import StageExecutor


def is_replayed_in_process(manifest: JobManifest) -> bool:
    """This host need not have the workers' paths. The digests check whichever interpreter runs a step."""
    interpreter = find_other_interpreter(manifest.config)
    return interpreter is None or not os.access(interpreter, os.X_OK)


def open_executor(stack: contextlib.ExitStack, manifest: JobManifest, stage: int) -> StageExecutor:
    """Return an executor without a state. `stack` ends its processes."""
    if is_replayed_in_process(manifest):
        executor = TorchStageExecutor(
            manifest.config, stage, expects_pins=False, revision_number=manifest.revision or 0
        )
        executor.is_replaying = True
        return executor
    template = stack.enter_context(contextlib.closing(ExecutorTemplate(manifest, get_core_count())))
    return ProcessExecutor(partial(ExecutorProcess, template, stage, is_replaying=True))
