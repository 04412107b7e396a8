"""The executor's state, and its way from one version to the next.

    empty -> loading <-> ready         A step goes from `run` to `applied`, and then becomes `version`.

A step is *settled* once its result equals the commit record's and its step record is durable. The next step
can run, but not apply, before that. Every failure has one remedy: discard the steps that it affects, and load
the newest remaining image into the executor again.

With an update delay, the step after `run` starts *early*. It runs its passes and exchanges its gradients, and
becomes `run` once that is applied. Forward passes preempt queued calls, and otherwise the older step has
priority. No result depends on this, so after a failure, steps run serially until the failed one settles.

A holder that gets further work of a sharded step that it has applied *resumes* it: the executor returns
to the parent version until the work is done or the step commits. The applied image and its vote stay valid.
"""

import enum
import math
from dataclasses import dataclass
from typing import cast

from livestage.protocol.digests import Buffer
from livestage.protocol.environment import Lane
from livestage.protocol.errors import CorruptDataError, check_invariant
from livestage.protocol.executors import SupervisedExecutor
from livestage.protocol.job import MAX_MICROBATCH_COUNT
from livestage.protocol.messages import (
    MAIN_STREAM,
    MAX_TRACEBACK_LENGTH,
    NO_VERSION,
    VERIFIED_GENERATION,
    Direction,
    GradientPart,
    StepFailure,
    StreamPayload,
    View,
)
from livestage.protocol.records import StageCommit, StepSpec
from livestage.protocol.releases import Release, list_releases
from livestage.protocol.schedule import can_overlap
from livestage.protocol.state import StageExecutor, StateImage
from livestage.protocol.timeouts import TIMEOUTS, compute_backoff
from livestage.storage.step_records import StepRecord
from livestage.worker.actions import PREEMPTED, Task, TaskFinished
from livestage.worker.context import StageContext
from livestage.worker.shard_work import Work
from livestage.worker.step_outputs import StepOutputs, StreamPair, create_streams
from livestage.worker.step_run import RunPhase, StepRun
from livestage.worker.step_tasks import BeginStep, StepTask
from livestage.worker.watchdog import Watchdog

_MAX_QUEUED_CALLS = 3
"""Enough to keep the executor busy. A sum that other holders wait for queues behind no more than these."""
_MAX_PREEMPTIBLE_CALLS = 2
"""While forward passes arrive. Each preempted call is sent to the executor again."""


class StepperPhase(enum.Enum):
    EMPTY = "empty"
    LOADING = "loading"
    READY = "ready"


@dataclass(eq=False)
class _LoadImage(StepTask):
    image: StateImage
    is_checked: bool

    def run(self, executor: StageExecutor) -> None:
        if not self.is_checked:
            self.image.check_chunks()
        executor.load(self.image)


class _PingExecutor(StepTask):
    def run(self, executor: StageExecutor) -> None:
        cast(SupervisedExecutor, executor).ping_process()


class Stepper:
    def __init__(self, context: StageContext, generation: int) -> None:
        self.phase = StepperPhase.EMPTY
        self.version = NO_VERSION
        self.digest = b""
        self.image: StateImage | None = None
        """With `version` and `digest`, the settled state. The worker can always serve or checkpoint it."""
        self.has_loaded = False
        """An executor has accepted a state, so this server can build the stage."""
        self.applied: StepRun | None = None
        self.run: StepRun | None = None
        self.early_run: StepRun | None = None
        self.outputs: dict[int, StepOutputs] = {}
        """Consecutive steps, in order."""
        self.failure: StepFailure | None = None
        self.failed_attempt_count = 0
        """Errors and mismatches since the last step that settled."""
        self.discard_count = 0
        """Increases whenever received inputs are discarded, so that they are requested again."""
        self.last_compute_s = self.last_replay_s = self.last_busy_s = 0.0
        self._context = context
        self._generation = generation
        self.watchdog = Watchdog(context.outbox)
        self._stashed_inputs: dict[int, dict[int, StreamPair]] = {}
        """By step and stream, for steps that have not started."""
        self._is_resumed = False
        self._queued_calls: list[StepTask] = []
        """The unfinished calls of `ShardWork`."""
        self._failed_step = 0
        self._mismatches = (0, 0)
        """A committed step, and how often its committed inputs have given another result."""
        self._retry_time = self._reply_time = -math.inf
        self._is_load_due = False
        self._is_idle_reload = False
        """A failed ping started the reload, and no step waits for it, so its errors are no step's failure."""

    @property
    def next_step(self) -> int:
        return self.version + (1 if self.applied is None else 2)

    @property
    def active_run(self) -> StepRun | None:
        """The oldest step that the executor is in."""
        return self.applied if self._is_resumed else self.run

    @property
    def active_runs(self) -> list[StepRun]:
        return [run for run in (self.active_run, self.early_run) if run is not None]

    @property
    def active_step(self) -> int:
        return self.next_step - self._is_resumed

    def can_start(self) -> bool:
        """An applied step of an earlier generation may be wrong, so nothing builds on it."""
        return (
            self.active_run is None
            and self.phase is StepperPhase.READY
            and (self.applied is None or self.applied.generation == self._generation)
            and self._context.outbox.now >= self._retry_time
        )

    def can_start_early(self, spec: StepSpec) -> bool:
        """A failure of the early step also discards `run`, so a bad batch could prevent it forever."""
        return (
            self.run is not None
            and self.early_run is None
            and can_overlap(self.run.spec, spec)
            and not self.failed_attempt_count
        )

    def find_active_run(self, step: int) -> StepRun | None:
        run = self.early_run if self.early_run and self.early_run.step == step else self.active_run
        return run if run is not None and run.step == step else None

    def get_slot(self, step: int, stream: int) -> int:
        return self.outputs[step].get_slot(stream) if step in self.outputs else 0

    def count_inputs(self, step: int, stream: int, direction: Direction) -> int:
        run = self.find_active_run(step)
        inputs = self._stashed_inputs.get(step, {}) if run is None else run.inputs
        return len(inputs[stream][direction]) if stream in inputs else 0

    def has_shard_outputs(self, first_step: int) -> bool:
        """Return whether the settled steps from `first_step` on have the streams of all their shards."""
        return all(
            (outputs := self.outputs.get(step)) is not None
            and all(map(outputs.is_complete, range(outputs.spec.shard_count)))
            for step in range(first_step, self.version + 1)
        )

    def ping_executor(self) -> None:
        """Give an idle executor a call to answer."""
        outbox = self._context.outbox
        if self.phase is StepperPhase.READY and outbox.get_running_task(Lane.COMPUTE) is None:
            outbox.start_task(_PingExecutor())

    def is_executor_responsive(self, start_time: float, view: View) -> bool:
        """Return whether it has a state, and either a reply after `start_time` or a call on time."""
        task = self._context.outbox.get_running_task(Lane.COMPUTE)
        is_working = task is not None and not isinstance(task, _PingExecutor)
        is_on_time = view.is_step_slow or self.watchdog.get_running_s(task) < self.last_compute_s
        return self.phase is StepperPhase.READY and (
            self._reply_time > start_time or (is_working and is_on_time)
        )

    def load_state(self, version: int, image: StateImage) -> None:
        """Replace the state with a version whose chunks were just checked."""
        self.discard_state()
        self.version, self.digest, self.image = version, image.descriptor.compute_state_digest(), image
        self.phase, self.failed_attempt_count = StepperPhase.LOADING, 0
        self._context.outbox.start_task(_LoadImage(image, is_checked=True))

    def discard_state(self) -> None:
        self._discard_steps(first_step=0)
        self.phase, self.version, self.digest, self.image = StepperPhase.EMPTY, NO_VERSION, b"", None
        self._is_load_due = self._is_idle_reload = False

    def start_step(self, spec: StepSpec, batch: Buffer) -> None:
        """Run `next_step`, or the step after `run`, on payloads from the adjacent stages."""
        streams = self._stashed_inputs.get(spec.step, {}).get(MAIN_STREAM) or create_streams()
        if spec.is_sharded:
            batch, streams = b"", create_streams()
        self.replay_step(StepRecord(self._context.stage, spec, batch, *streams))

    def replay_step(self, record: StepRecord) -> None:
        step = self.next_step + (self.run is not None)
        check_invariant(record.spec.step == step, "a state accepts only the next step")
        inputs = self._stashed_inputs.pop(step, {})
        run = StepRun(self._context, record, self._generation, inputs, self._get_release(record.spec))
        self.run, self.early_run = (run, None) if self.run is None else (self.run, run)
        self.outputs[step] = run.outputs
        self._use_inputs(run)

    def add_payload(self, message: StreamPayload) -> None:
        if message.generation not in (self._generation, VERIFIED_GENERATION):
            return
        if (run := self.find_active_run(message.step)) is not None:
            run.add_payload(message)
            self._use_inputs(run)
        elif message.step - self.next_step in (0, 1) and message.index <= MAX_MICROBATCH_COUNT:
            inputs = self._stashed_inputs.setdefault(message.step, {})
            streams = inputs.setdefault(message.stream, create_streams())
            streams[message.direction].insert(message.index, message.payload)

    def add_gradient_part(self, run: StepRun, part: GradientPart, payload: Buffer) -> None:
        if run.shards is not None:
            run.shards.add_part(part, payload)
            self._use_inputs(run)

    def complete_inputs(self, run: StepRun, record: StepRecord) -> None:
        run.add_record(record)
        self._use_inputs(run)

    def set_work(self, run: StepRun, work: Work, batch: Buffer | None) -> None:
        """Replace the worker's share of a running or the applied sharded step."""
        if (shards := run.shards) is None:
            return
        shards.work, shards.batch = work, batch
        is_resumable = run not in self.active_runs and self.phase is StepperPhase.READY
        if is_resumable and not shards.is_finished and self.image is not None:
            self._context.outbox.log_event("step_resumed", step=run.step, shards=list(work.shards))
            self._discard_steps(self.next_step)
            self._is_resumed = True
            shards.forget_started_calls()
            # A damaged parent gives other pieces than those in the applied sums, so it cannot commit.
            self._context.outbox.start_task(_LoadImage(self.image, is_checked=True))
            run.start_task(BeginStep(run.spec, b""))
        if run in self.active_runs:
            self._use_inputs(run)

    def apply_step(self) -> None:
        """Start the update, if the running step is ready for it. The caller has memory for its image."""
        if self.applied is None and self.run is not None and self.run.phase is RunPhase.COMPLETE:
            self.run.apply_update()

    def settle_step(self, run: StepRun, commit: StageCommit, is_durable: bool) -> None:
        report = self._context.report
        if self._is_resumed:
            self._reload_state(self.next_step)
        if not run.verify_result(commit):
            self._context.outbox.log_event("commit_mismatch", step=run.step)
            # The reload also finds damage, but a quarantine can end this session first.
            is_stream_wrong = run.result is not None and run.result.has_wrong_stream(
                commit.get_voted_result()
            )
            if run.spec == commit.spec and (is_stream_wrong or run.record.matches_commit(commit)):
                self._mismatches = run.step, self._count_mismatches(run.step) + 1
                if self._get_release(run.spec) is not Release.CURRENT:
                    self._roll_back(run.step)
                    return
                report.record_corruption(f"the committed inputs of step {run.step} gave another result")
            self._retry_step(run.step)
        elif is_durable:
            self.version, self.digest, self.image = run.step, commit.result.state_digest, run.image
            self.applied, self.last_compute_s = None, run.compute_s
            self.last_replay_s, self.last_busy_s = run.replay_s, run.estimate_busy_s() or self.last_busy_s
            if (previous := self.outputs.get(run.step - 1)) is not None:
                previous.parts.clear()
            if self.version >= self._failed_step:
                self.failed_attempt_count = 0
            report.add_counts(step_count=1, compute_s=run.compute_s, replay_s=run.replay_s)

    def discard_outputs(self, retention_floor: int) -> None:
        while self.outputs and (step := next(iter(self.outputs))) <= min(retention_floor, self.version):
            del self.outputs[step]

    def handle_new_generation(self, generation: int, head: int) -> None:
        """Discard uncommitted work. The commit record decides about a step that has all its inputs.

        A sharded one starts again, since a rerun exchanges its streams, which needs the current generation.
        """
        self._generation, self.failure, self._retry_time = generation, None, -math.inf
        if (run := self.run) is not None and run.step <= head and run.has_all_inputs and run.shards is None:
            self._discard_inputs()
        elif self.phase is not StepperPhase.EMPTY:
            self._roll_back(first_step=max(self.version, min(head, self.next_step - 1)) + 1)

    def handle_task(self, event: TaskFinished) -> None:
        if not isinstance(event.result, Exception) and event.result is not PREEMPTED:
            self._reply_time = self._context.outbox.now
            self.watchdog.handle_result(event.task)
        if isinstance(event.task, _PingExecutor):
            if isinstance(event.result, Exception):  # No step has failed.
                self._is_idle_reload = not self.failed_attempt_count
                self._reload_state(self.next_step)
        elif isinstance(event.task, _LoadImage) and isinstance(event.result, CorruptDataError):
            self._context.report.record_corruption(str(event.result))
            self.discard_state()
        elif isinstance(event.result, Exception):
            self._handle_error(event.task, event.result)
        elif isinstance(event.task, _LoadImage):
            if not self.has_loaded:
                self.failure = None  # Only loads have failed.
            if self._is_idle_reload:
                self._is_idle_reload, self.failed_attempt_count = False, 0
            self.phase, self.has_loaded = StepperPhase.READY, True
        elif (run := self._find_task_run(event.task)) is not None:
            self._queued_calls = [call for call in self._queued_calls if call is not event.task]
            run.handle_task(event)
            if run is self.run and run.phase is RunPhase.APPLIED:
                self.applied, self.run, self.early_run, self.failure = run, self.early_run, None, None
                self._start_shard_calls()
            else:
                self._use_inputs(run)

    def handle_tick(self, view: View) -> None:
        run = self._find_task_run(self._context.outbox.get_running_task(Lane.COMPUTE))
        step, wait_share = None if run is None else run.step, self._context.report.cpu_wait_share
        self.watchdog.handle_tick(step, self.last_compute_s, view, wait_share)
        if view.pending or view.head > self.version:
            self._is_idle_reload = False
        self._start_due_load()

    def check_invariants(self) -> None:
        run, applied = self.run, self.applied
        is_empty = self.phase is StepperPhase.EMPTY
        check_invariant(is_empty == (self.image is None) == (self.version < 0), "a version has an image")
        check_invariant(not run or self.phase is StepperPhase.READY, "a step runs on a loaded state")
        check_invariant(not run or run.step == self.next_step, "steps run in order")
        check_invariant(not applied or applied.step == self.version + 1, "one step at most is unsettled")
        check_invariant(not (run and applied and run.phase > RunPhase.COMPLETE), "one update at a time")
        check_invariant(not self._is_resumed or bool(applied and not run), "a resumed step runs alone")
        early_run = self.early_run
        check_invariant(not early_run or bool(run and early_run.step == run.step + 1), "two steps overlap")
        if self.outputs:
            first_step, last_step = next(iter(self.outputs)), next(reversed(self.outputs))
            check_invariant(
                last_step == self.next_step - (not run) + bool(early_run), "the newest step has outputs"
            )
            check_invariant(len(self.outputs) == last_step - first_step + 1, "the outputs have no gap")

    def _count_mismatches(self, step: int) -> int:
        return self._mismatches[1] if self._mismatches[0] == step else 0

    def _get_release(self, spec: StepSpec) -> Release:
        """After each mismatch, a step runs as the next earlier release that can have committed it did."""
        releases = list_releases(self._context.manifest, spec)
        return releases[-1 - self._count_mismatches(spec.step) % len(releases)]

    def _find_task_run(self, task: Task | None) -> StepRun | None:
        is_early = isinstance(task, StepTask) and self.early_run and task.step == self.early_run.step
        return self.early_run if is_early else self.active_run

    def _start_shard_calls(self) -> None:
        runs = [
            (run, run.shards) for run in self.active_runs if run.shards and run.phase is not RunPhase.APPLYING
        ]
        queued = self._queued_calls
        for run, shards in runs:
            while sum(not call.is_preemptible for call in queued) < _MAX_QUEUED_CALLS and (
                task := shards.take_forward_call()
            ):
                for call in queued:
                    call.is_preempted = call.is_preemptible
                self._queue_calls(run, [task])
            if len(shards.work.shards) > 1 and shards.is_standing_in:
                break  # The commit waits for this step's calls.
        if any(call.is_preempted for call in queued):
            return  # A shard's next call must not overtake one that is skipped.
        is_forward_due = self.early_run is not None and any(shards.awaits_forward for _, shards in runs)
        limit = _MAX_PREEMPTIBLE_CALLS if is_forward_due else _MAX_QUEUED_CALLS
        for run, shards in runs:
            while len(queued) < limit and (tasks := shards.take_calls(has_parent=run is not self.early_run)):
                self._queue_calls(run, tasks)

    def _queue_calls(self, run: StepRun, tasks: list[StepTask]) -> None:
        self._queued_calls += tasks
        for task in tasks:
            run.start_task(task)

    def _use_inputs(self, run: StepRun) -> None:
        try:
            self._start_shard_calls()
            run.use_inputs()
        except CorruptDataError as error:
            self._context.report.record_corruption(f"step {run.step}: {error}")
            self._retry_step(run.step)
        if self._is_resumed and run.shards is not None and run.shards.is_finished:
            self._reload_state(self.next_step)

    def _handle_error(self, task: Task, error: Exception) -> None:
        """One error can be the server's, so only a repeat or a hang is reported."""
        run, text = self._find_task_run(task), str(error)
        step = self.next_step if run is None else run.step
        if hang_s := self.watchdog.get_hang_duration(step):
            text += f"\nOne call of model code in step {step} did not return within {hang_s:.0f} s."
        text = text[-MAX_TRACEBACK_LENGTH:]
        self._context.outbox.log_event("step_failed", step=step, traceback=text)
        if task is self.watchdog.restarted_task:
            self.failed_attempt_count = 0
        is_repeat = self._failed_step == step and self.failed_attempt_count > 0
        if not self._is_idle_reload and (hang_s or is_repeat):
            self.failure = StepFailure(step, self._generation, text)
        self._retry_step(step)

    def _retry_step(self, step: int) -> None:
        delay_s = compute_backoff(TIMEOUTS.tick_s, self.failed_attempt_count, TIMEOUTS.demotion_s)
        self._retry_time = self._context.outbox.now + delay_s - TIMEOUTS.tick_s
        self._failed_step = step
        self.failed_attempt_count += 1
        self._roll_back(min(step, self.next_step))

    def _roll_back(self, first_step: int) -> None:
        self._context.report.add_counts(rollback_count=1)
        self._reload_state(first_step)

    def _reload_state(self, first_step: int) -> None:
        self._discard_steps(first_step)
        self.phase, self._is_load_due = StepperPhase.LOADING, True
        self._start_due_load()

    def _start_due_load(self) -> None:
        image = self.image if self.applied is None else self.applied.image
        if self._is_load_due and image is not None and self._context.outbox.now >= self._retry_time:
            self._is_load_due = False
            self._context.outbox.start_task(_LoadImage(image, is_checked=False))

    def _discard_steps(self, first_step: int) -> None:
        self._context.outbox.cancel_tasks(StepTask)
        self.run, self.early_run, self._is_resumed = None, None, False
        self._queued_calls.clear()
        if self.applied is not None and self.applied.step >= first_step:
            self.applied = None
        for step in [step for step in self.outputs if step >= first_step]:
            del self.outputs[step]
        self._discard_inputs()

    def _discard_inputs(self) -> None:
        self._stashed_inputs.clear()
        self.discard_count += 1
