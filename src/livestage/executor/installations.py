"""A template for each revision that a worker needs, and an executor that follows its steps' revisions."""

import contextlib
import functools
import threading
from collections.abc import Callable

from livestage.executor.handle import ExecutorProcess, InferenceProcessExecutor, ProcessExecutor
from livestage.executor.priority import StepPriority
from livestage.executor.template import ExecutorTemplate
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.executors import ExecutorExitError, ModelError, TemplateRefusalError
from livestage.protocol.inference import InferenceOptions
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import View
from livestage.protocol.records import Revision, StepSpec
from livestage.protocol.revisions import Proposal, apply_revision, get_revision_number
from livestage.protocol.state import StateImage
from livestage.storage.memory import release_freed_memory


class TemplateInstallations:
    """`protocol.executors.Installations` documents the methods."""

    def __init__(
        self,
        manifest: JobManifest,
        core_count: int,
        revision: Revision | None,
        save_revision: Callable[[Revision], None],
        check_limits: Callable[[JobManifest], str | None] | None,
        has_idle_priority: bool = False,
    ) -> None:
        """Starts the template of `revision`. `check_limits` returns why a manifest does not fit."""
        self.current = revision
        self._manifest = manifest
        self._core_count = core_count
        self._has_idle_priority = has_idle_priority
        self._save_revision = save_revision
        self._check_limits = check_limits or (lambda manifest: None)
        self._saved_revision = revision
        self._proposal: Proposal | None = None
        self._lock = threading.Lock()
        self._templates: dict[Revision | None, ExecutorTemplate] = {}
        with contextlib.suppress(TemplateRefusalError):  # `find_refusal` reports it.
            # A local cluster's worker has inherited the initial model's imports.
            self._start_template(revision, should_fork=revision is None)
        self._standbys: dict[tuple[Revision | None, int], ExecutorProcess] = {}
        """By revision and stage."""
        self._is_trial_running = False

    def set_core_count(self, core_count: int) -> None:
        with self._lock:
            self._core_count = core_count
            for template in self._templates.values():
                template.core_count = core_count

    def select_revisions(
        self, current: Revision | None, proposal: Proposal | None, retains_earlier: bool
    ) -> None:
        with self._lock:
            retained = {current}
            if proposal is not None and proposal == self._proposal:
                retained.add(proposal.revision)
            self.current, self._proposal = current, proposal
            if retains_earlier:
                retained.update(filter(self._is_superseded, self._templates))
            self._standbys = {key: item for key, item in self._standbys.items() if key[0] in retained}
            for revision in self._templates.keys() - retained:
                threading.Thread(target=self._templates.pop(revision).close, daemon=True).start()

    def find_refusal(self, revision: Revision | None) -> str | None:
        if revision is not None and revision == self.current != self._saved_revision:
            self._saved_revision = revision
            self._save_revision(revision)
        try:
            template = self._get_template(revision)
        except TemplateRefusalError as error:  # A later revision may name another `python`.
            return str(error)
        return template.wait_for_refusal() or self._check_limits(apply_revision(self._manifest, revision))

    def start_standby(self, revision: Revision, stage: int) -> None:
        self._create_standby(revision, stage)

    def _create_standby(self, revision: Revision | None, stage: int) -> ExecutorProcess:
        process = ExecutorProcess(self._get_template(revision), stage)
        with self._lock:
            self._standbys[revision, stage] = process
        process.call_method("prepare")
        return process

    def load_standby(self, revision: Revision, stage: int, image: StateImage) -> None:
        key = revision, stage
        with self._lock:
            process, self._is_trial_running = self._standbys.get(key), True
        try:
            if process is not None:  # Otherwise it has taken over, or the worker has left the stage.
                self._try_image(process, key, image)
        finally:
            self._is_trial_running = False

    def _try_image(
        self, process: ExecutorProcess, key: tuple[Revision | None, int], image: StateImage
    ) -> None:
        try:
            process.load_image(image)
            if any(process.call_method("try_update")[1]):  # No effect of that may reach a step.
                process.interrupt()
                process.has_exited()  # Waits until its memory is free.
                (process := self._create_standby(*key)).load_image(image)
        except ModelError as error:  # A state that does not fit needs no traceback.
            process.interrupt()
            raise ModelError(str(error).rpartition(f"{InvalidInputError.__name__}: ")[2].strip()) from error
        process.release_image()

    def create_inference_executor(
        self, revision: Revision | None, stage: int, options: InferenceOptions
    ) -> InferenceProcessExecutor:
        def start_process() -> ExecutorProcess:
            process = ExecutorProcess(self._get_template(revision), stage)
            process.has_idle_priority = self._has_idle_priority
            return process

        return InferenceProcessExecutor(start_process, options)

    def start_process(self, revision: Revision | None, stage: int) -> ExecutorProcess:
        with self._lock:
            standby = self._standbys.pop((revision, stage), None)
            is_in_use = self._is_trial_running
        if standby is not None and not is_in_use and standby.is_idle and not standby.has_exited():
            return standby
        if standby is not None:
            standby.interrupt()
        return ExecutorProcess(self._get_template(revision), stage, self._is_superseded(revision))

    def discard_standbys(self) -> None:
        with self._lock:
            while self._standbys:
                self._standbys.popitem()[1].interrupt()

    def close(self) -> None:
        for template in list(self._templates.values()):
            template.close()

    def _is_superseded(self, revision: Revision | None) -> bool:
        """All its steps are committed, so their digests check any code that repeats them."""
        return get_revision_number(revision) < get_revision_number(self.current)

    def _get_template(self, revision: Revision | None) -> ExecutorTemplate:
        with self._lock:
            is_proposed = self._proposal is not None and revision == self._proposal.revision
            if not (revision == self.current or is_proposed or self._is_superseded(revision)):
                raise ExecutorExitError(f"revision {get_revision_number(revision)} was withdrawn")
            if revision not in self._templates:
                self._start_template(revision)
            return self._templates[revision]

    def _start_template(self, revision: Revision | None, should_fork: bool = False) -> None:
        try:
            manifest = apply_revision(self._manifest, revision)
            self._templates[revision] = ExecutorTemplate(manifest, self._core_count, should_fork=should_fork)
        except LivestageError as error:
            raise TemplateRefusalError(str(error)) from error


class RevisedExecutor(ProcessExecutor):
    """Moves its state to another process when a step has another revision."""

    def __init__(
        self,
        installations: TemplateInstallations,
        stage: int,
        get_view: Callable[[], View | None] = lambda: None,
    ) -> None:
        """The priority stays normal while `get_view`, which the compute lane calls, returns `None`."""
        super().__init__(functools.partial(self._start_revision_process, stage))
        self._installations = installations
        self._revision = installations.current
        self._get_view = get_view
        self._priority = StepPriority()

    def _start_revision_process(self, stage: int) -> ExecutorProcess:
        """A starved call is restarted as hung again and again, so a replacement keeps the idle priority."""
        process = self._installations.start_process(self._revision, stage)
        process.has_idle_priority = self._priority.is_idle
        return process

    def prepare(self) -> None:
        self._run_with_fallback(super().prepare)

    def load(self, image: StateImage) -> None:
        self._run_with_fallback(functools.partial(super().load, image))

    def _run_with_fallback(self, call: Callable[[], None]) -> None:
        """Only a step needs the code of a superseded revision, which may have been removed."""
        if self._process is None or self._process.has_exited():
            self._revision = self._installations.current
        try:
            call()
        except ModelError:
            if self._revision == self._installations.current:
                raise
            self._revision = self._installations.current
            self.interrupt()
            self._get_process(should_restart=True)
            call()

    def begin_step(self, spec: StepSpec, batch: Buffer) -> None:
        if spec.full_plan.revision != self._revision:
            self._switch_process(spec.full_plan.revision, self.capture())
        if (view := self._get_view()) is not None:
            self._priority.record_step(spec.step, view)
            self._get_process().has_idle_priority = self._priority.is_idle
        super().begin_step(spec, batch)

    def close(self) -> None:
        """The session has ended, so also return the memory of its payloads to the kernel."""
        super().close()
        self._installations.discard_standbys()
        release_freed_memory()

    def _switch_process(self, revision: Revision | None, image: StateImage) -> None:
        self._revision, self._priority = revision, StepPriority()
        self.interrupt()
        super().load(image)
