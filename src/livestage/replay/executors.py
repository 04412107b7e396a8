"""The executors of one replay process. As on a worker, each stage and revision has a process of its own.

So no global variable or flag that the model sets reaches another stage or a later revision.
"""

import os
import sys
from functools import partial

from msgspec import UNSET
from msgspec.structs import replace

from livestage.compute.numerics import get_core_count
from livestage.executor.handle import ExecutorProcess, ProcessExecutor
from livestage.executor.template import ExecutorTemplate, find_other_interpreter
from livestage.protocol.job import JobManifest
from livestage.protocol.releases import resolve_import_seeds


def uses_own_interpreter(manifest: JobManifest) -> bool:
    """This host need not have the workers' paths. The digests check whichever interpreter runs a step."""
    interpreter = find_other_interpreter(manifest.config)
    return interpreter is None or not os.access(interpreter, os.X_OK)


class ReplayExecutors:
    """The stages of a revision share one template. The last one ends with this process."""

    def __init__(self) -> None:
        self._templates: dict[int, ExecutorTemplate] = {}
        self._executors: dict[int, tuple[int, ProcessExecutor]] = {}
        """By stage, the revision number and the executor."""
        self._has_started_template = False

    def open_executor(self, manifest: JobManifest, stage: int) -> ProcessExecutor:
        """Replace the executor of `stage` with one that has no state."""
        self.close_executor(stage)
        if uses_own_interpreter(manifest):
            manifest = replace(manifest, config=replace(manifest.config, python=UNSET))
        if (number := manifest.revision or 0) not in self._templates:
            # Version 0.1 built a stage with the random generators as the model's import left them.
            is_imported = (
                resolve_import_seeds(manifest) and manifest.config.model.partition(":")[0] in sys.modules
            )
            # A later fork would keep the images of the other stages in memory.
            self._templates[number] = ExecutorTemplate(
                manifest,
                get_core_count(),
                should_fork=not (self._has_started_template or is_imported),
                should_restart=False,
            )
            self._has_started_template = True
        executor = ProcessExecutor(
            partial(ExecutorProcess, self._templates[number], stage, is_replaying=True)
        )
        self._executors[stage] = number, executor
        for unused_number in self._templates.keys() - {item for item, _ in self._executors.values()}:
            self._templates.pop(unused_number).close()
        return executor

    def close(self) -> None:
        for stage in list(self._executors):
            self.close_executor(stage)
        while self._templates:
            self._templates.popitem()[1].close()

    def close_executor(self, stage: int) -> None:
        if stage in self._executors:
            self._executors.pop(stage)[1].close()
