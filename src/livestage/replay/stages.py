"""One replay process. It drives every `process_count`-th stage, which keeps the pipeline's bubble short.

A stage applies the total that the log records, and the parent checks that total afterwards. So no
stage waits for it, and weight gradients and updates run whenever the process has no tensor to work on.
The shards of a step pass through the pipeline one after another.
"""

import contextlib
import gc
import os
import signal
import traceback
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

from livestage.compute.numerics import activate_profile
from livestage.protocol.digests import Buffer, compute_digest
from livestage.protocol.errors import LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.records import Reduction, Revision, StepSpec
from livestage.protocol.releases import Release, list_releases, select_release
from livestage.protocol.revisions import apply_revision
from livestage.protocol.schedule import get_pass
from livestage.protocol.state import StateDescriptor
from livestage.replay.executors import ReplayExecutors
from livestage.replay.mailbox import Channels, Mailbox, Transfer
from livestage.replay.origin import Origin
from livestage.replay.rollbacks import SavedImages
from livestage.replay.verification import StageReport
from livestage.storage.log import LogReader

PARENT_CHECK_INTERVAL_S = 1.0


class StageFailure(NamedTuple):
    step: int
    stage: int
    message: str


class StageFinished(NamedTuple):
    """The stage's final image is in its file."""

    stage: int
    descriptor: StateDescriptor


@dataclass(frozen=True)
class ReplayPlan:
    log_directory: Path
    origin: Origin
    last_step: int
    channels: Channels
    image_descriptors: Sequence[int]
    """One file descriptor per stage."""
    thread_count: int
    parent_pid: int
    restored_versions: frozenset[int]
    upgrade_steps: Sequence[int]
    """The steps from which the next release is assumed to have computed the job."""

    def list_untried_releases(self, initial: JobManifest, spec: StepSpec) -> list[Release]:
        """The first is the one to run `spec` with."""
        releases = list_releases(initial, spec)
        return releases[min(sum(step <= spec.step for step in self.upgrade_steps), len(releases) - 1) :]


class _StageReplay:
    def __init__(
        self,
        plan: ReplayPlan,
        log: LogReader,
        stage: int,
        mailbox: Mailbox,
        reports: Connection,
        executors: ReplayExecutors,
    ) -> None:
        self.stage = stage
        self.step = plan.origin.step
        self.has_ended = False
        self.has_completed_passes = False
        self._plan = plan
        self._log = log
        self._mailbox = mailbox
        self._reports = reports
        self._saved = SavedImages(plan.restored_versions)
        self._executors = executors
        self._is_last = stage == len(plan.image_descriptors) - 1
        self._pieces: dict[int, list[Buffer]] = {}
        """By slice, in shard order."""

    @contextlib.contextmanager
    def report_failure(self) -> Iterator[None]:
        """The other stages go on, because a mismatch in an earlier step may be the failure's cause."""
        try:
            yield
        except Exception as error:
            message = str(error) if isinstance(error, LivestageError) else traceback.format_exc()
            self._reports.send(StageFailure(self.step, self.stage, message))
            self.has_ended, self.has_completed_passes = True, False

    def start(self) -> None:
        origin, last_step = self._plan.origin, self._plan.last_step
        manifest = origin.get_manifest(self._log, last_step)
        self._revision = origin.get_revision(self._log, last_step)
        self._executor = self._executors.open_executor(manifest, self.stage)
        origin.load_state(self._executor, manifest, self.stage)
        self._begin_next_step()

    def _select_revision(self, revision: Revision | None) -> None:
        if revision != self._revision:
            image, manifest = self._executor.capture(), apply_revision(self._log.manifest, revision)
            self._revision, self._executor = revision, self._executors.open_executor(manifest, self.stage)
            self._executor.load(image)

    def _begin_next_step(self) -> None:
        while self.step < self._plan.last_step:
            if self.step in self._saved.versions:
                self._saved.save_image(self.step, self._executor.capture())
            self.step += 1
            if self.stage == 0 or self._is_last:
                self._record, batch = self._log.read_entry(self.step)
            else:
                self._record, batch = self._log.read_record(self.step), b""
            self._report = StageReport(self.step, self.stage)
            self._batch = batch
            self._select_revision(self._record.spec.full_plan.revision)
            release = self._plan.list_untried_releases(self._log.manifest, spec := self._record.spec)[0]
            self._executor.begin_step(select_release(spec, release), b"" if spec.is_sharded else batch)
            if not self._record.spec.is_skipped:
                self._begin_shard(0)
                return
            self._apply(Reduction())
        image = self._executor.capture()
        self._executors.close_executor(self.stage)  # Frees the gradients and the spare image before the copy.
        with open(self._plan.image_descriptors[self.stage], "wb", closefd=False) as file:
            file.write(image.data)
        self._reports.send(StageFinished(self.stage, image.descriptor))
        self.has_ended = True

    def _begin_shard(self, shard: int) -> None:
        self._shard, self._pass_count = shard, 0
        if self._record.spec.is_sharded:
            self._executor.begin_shard(shard, self._batch)
        self._schedule_next_pass()

    def handle_transfer(self, transfer: Transfer) -> None:
        while self.has_completed_passes:
            self.finish_shard()
        if transfer.is_forward:
            self._run_forward(transfer.microbatch, transfer.payload)
        else:
            self._run_backward(transfer.microbatch, transfer.payload)
        self._pass_count += 1
        self._schedule_next_pass()

    def _schedule_next_pass(self) -> None:
        """A pass at an end of the pipeline has no input. Any other starts when its input arrives."""
        if (stage_pass := get_pass(self._record.spec, self._pass_count, self._shard)) is None:
            self.has_completed_passes = True
        elif self.stage == 0 if stage_pass.is_forward else self._is_last:
            self._mailbox.send(Transfer(self.stage, *stage_pass, b""))

    def _run_forward(self, index: int, payload: Buffer) -> None:
        activation = self._executor.forward(index, payload)
        self._report.activations.append(compute_digest(activation))
        if not self._is_last:
            self._mailbox.send(Transfer(self.stage + 1, True, index, activation))

    def _run_backward(self, index: int, payload: Buffer) -> None:
        gradient = self._executor.backward(index, payload)
        self._report.gradients.append(compute_digest(gradient))
        if self.stage > 0:
            self._mailbox.send(Transfer(self.stage - 1, False, index, gradient))

    def finish_shard(self) -> None:
        """Complete the weight gradients, and begin the next shard or step."""
        self.has_completed_passes, spec = False, self._record.spec
        for index in range(spec.slice_count):
            self._pieces.setdefault(index, []).append(self._executor.compute_piece(index))
        if self._shard + 1 < spec.shard_count:
            self._begin_shard(self._shard + 1)
            return
        self._report.reduction = self._sum_pieces() if spec.is_sharded else self._executor.finish_backward()
        self._apply(self._record.reduction)
        self._begin_next_step()

    def _sum_pieces(self) -> Reduction:
        reduction = Reduction()
        for index in range(self._record.spec.slice_count):
            payload = self._executor.sum_pieces(index, self._pieces.pop(index))
            self._report.sums.append(compute_digest(payload))
            reduction = reduction.add(self._executor.load_sum(index, payload))
        return reduction

    def _apply(self, total: Reduction) -> None:
        self._report.state_digest = self._executor.apply(total)
        if (rollback := self._record.spec.rollback) is not None:
            self._executor.load(image := self._saved.images[rollback.version])
            self._report.state_digest = image.descriptor.compute_state_digest()
        self._reports.send(self._report)


def run_stages(plan: ReplayPlan, process_index: int, reports: Connection) -> None:
    """Replay this process's stages until the parent kills the process or has exited."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent handles Ctrl-C.
    gc.freeze()  # A collection would copy every page of the objects that the parent has.
    with contextlib.suppress(OSError):
        if os.sched_getscheduler(0) == os.SCHED_OTHER:
            # On a shared core, the receiver of a tensor then does not preempt its sender.
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    activate_profile(plan.thread_count)
    log = LogReader.open_directory(plan.log_directory)
    indices = range(process_index, len(plan.image_descriptors), len(plan.channels.pipes))
    mailbox, executors = Mailbox(plan.channels, process_index), ReplayExecutors()
    stages = {index: _StageReplay(plan, log, index, mailbox, reports, executors) for index in indices}
    for stage in stages.values():
        with stage.report_failure():
            stage.start()
    while os.getppid() == plan.parent_pid:
        # The lowest stage is the first that the next step needs.
        due = next((stage for stage in stages.values() if stage.has_completed_passes), None)
        transfer = mailbox.receive(PARENT_CHECK_INTERVAL_S if due is None else 0)
        if transfer is not None:
            if not (stage := stages[transfer.stage]).has_ended:
                with stage.report_failure():
                    stage.handle_transfer(transfer)
        elif due is not None:
            with due.report_failure():
                due.finish_shard()
