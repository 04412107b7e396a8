"""The executor's state, and its way from one version to the next.

    settled (`version`) -> running (`run`) -> applied (`applied`) -> settled

A step is settled once its result equals the commit record's and its step record is durable. Invariants:

- The executor holds `version`, or `version + 1` while a step is applied or applying.
- The next step can run, but not apply, before the applied one settles.
- `image` is `version`, so the worker can always roll back to it, serve it or checkpoint it.
"""

from collections.abc import Callable
from functools import partial

from livestage.protocol.environment import Lane
from livestage.protocol.errors import CorruptDataError, InvariantError, check_invariant
from livestage.protocol.executors import ExecutorExitError
from livestage.protocol.messages import NO_VERSION, StepFailure, Vote
from livestage.protocol.records import StageCommit, StepSpec
from livestage.protocol.state import StageExecutor, StateImage
from livestage.transfer.pins import PinServer
from livestage.worker.commit_cache import CommitCache
from livestage.worker.context import StageContext
from livestage.worker.inbox import Inbox
from livestage.worker.record_store import RecordStore
from livestage.worker.scope import Scope, ignore_result
from livestage.worker.step_run import StepOutputs, StepRun

_MIN_RETRY_DELAY_S = 0.05
_MAX_RETRY_DELAY_S = 5.0
_MAX_TRACEBACK_LENGTH = 8000
_VOTE_REPEAT_INTERVAL_S = 0.5


class Stepper:
    def __init__(
        self,
        context: StageContext,
        executor: StageExecutor,
        commits: CommitCache,
        inbox: Inbox,
        records: RecordStore,
        pins: PinServer,
    ) -> None:
        self.version = NO_VERSION
        self.digest = b""
        self.run: StepRun | None = None
        self.applied: StepRun | None = None
        self.outputs: dict[int, StepOutputs] = {}
        self.image: StateImage | None = None
        self.failure: StepFailure | None = None
        self.failed_attempt_count = 0
        """Errors and mismatches since the last step that settled."""
        self.discard_count = 0
        """Increases whenever received inputs are discarded, so that they are requested again."""
        self.settled_compute_s = 0.0
        self.last_compute_s = 0.0
        self._context = context
        self._executor = executor
        self._commits = commits
        self._inbox = inbox
        self._records = records
        self._pins = pins
        self._state_scope = Scope(context.environment)
        self._failed_step = 0
        self._retry_s = 0.0
        self._vote_key: object = None
        self._vote_repeat_s = 0.0

    @property
    def is_loading(self) -> bool:
        return self.version != NO_VERSION and self.image is None

    @property
    def next_step(self) -> int:
        return self.version + (1 if self.applied is None else 2)

    def get_spec(self, step: int) -> StepSpec | None:
        """Return the specification of `step` if this worker may run it."""
        view = self._context.view
        if step <= view.head:
            commit = self._commits.get_commit(step)
            return None if commit is None else commit.spec
        offset = step - view.head - 1
        return view.pending[offset] if self._context.is_holder and offset < len(view.pending) else None

    def _send_vote(self, run: StepRun) -> None:
        """Vote once the step record is durable. Repeat for a new leader, and in case the vote is lost."""
        context, view = self._context, self._context.view
        if run.result is None or not run.is_durable or not context.is_holder:
            return
        key, now_s = (
            (run.spec.step, run.generation, run.result, view.term, view.epoch),
            context.environment.get_time(),
        )
        if key != self._vote_key or now_s >= self._vote_repeat_s:
            self._vote_key, self._vote_repeat_s = key, now_s + _VOTE_REPEAT_INTERVAL_S
            vote = Vote(
                view.incarnation,
                view.epoch,
                run.spec.step,
                run.generation,
                self.digest,
                run.result,
                run.total,
            )
            context.environment.send(context.leader, vote)

    def load_version(self, version: int, image: StateImage) -> None:
        """Replace the state with a verified, durable version whose chunks were just checked."""
        self._reset(version)
        self.outputs.clear()
        self.failed_attempt_count = 0
        self._load_image(image, is_checked=True)

    def handle_new_generation(self) -> None:
        """Discard uncommitted work, and rehash the state, which may be what caused the disagreement."""
        self.failure = None
        self._retry_s = 0.0
        applying = self.applied or (self.run if self.run is not None and self.run.is_applying else None)
        if self.image is None:
            self._discard_inputs()
        elif applying is None or applying.spec.step > self._context.view.head:
            self.roll_back()
        else:
            # The commit record decides about this step. Only the one after it is void.
            if self.run is not applying:
                self._abort_run()
            self._discard_inputs()

    def roll_back(self) -> None:
        """Return to the settled version. If its image is corrupt, the state is lost."""
        if (image := self.image) is not None:
            self._context.report.rollback_count += 1
            self._reset(self.version)
            self._load_image(image, is_checked=False)

    def discard_state(self) -> None:
        self._reset(NO_VERSION)
        self.outputs.clear()

    def advance(self, can_use_streams: bool, can_apply: Callable[[], bool]) -> None:
        self._advance_run()
        if self.applied is not None:
            self._send_vote(self.applied)
            self._settle(self.applied)
        if self.run is None and self.image is not None:
            self._start_run(can_use_streams)
        run = self.run
        if run is not None and run.is_ready_to_apply and self.applied is None and can_apply():
            check_invariant(run.spec.step == self.version + 1, "a state accepts only the next step")
            run.apply()
            if not run.is_durable:
                self._records.write_record(run.scope, run.create_record(), partial(_mark_durable, run))

    def _start_run(self, can_use_streams: bool) -> None:
        step = self.next_step
        if self.applied is not None and self.applied.generation != self._context.view.generation:
            return
        if self._context.environment.get_time() < self._retry_s or (spec := self.get_spec(step)) is None:
            return
        inputs = self._inbox.get_inputs(step)
        if inputs.record is None and not can_use_streams and not spec.is_skipped:
            return
        if (batch := self._inbox.get_batch(spec)) is not None:
            self.run = StepRun(self._context, self._executor, spec, batch, inputs)
            self.outputs[step] = self.run.outputs
            self.run.advance()

    def _advance_run(self) -> None:
        run = self.run
        if run is None:
            return
        step = run.spec.step
        if not run.is_applying and not run.has_all_inputs and self._inbox.get_inputs(step) is not run.inputs:
            self._abort_run()  # A step record replaced the incomplete streams.
            return
        run.advance()
        if run.error is not None:
            self._handle_error(run, run.error)
        elif run.result is not None:
            self.applied, self.run = run, None
            self._inbox.set_next_step(step + 1)

    def _settle(self, run: StepRun) -> None:
        commit = self._commits.get_commit(run.spec.step)
        if commit is None:
            return
        if (run.spec, run.result, run.total.encode()) != (
            commit.spec,
            commit.result,
            commit.reduction.encode(),
        ):
            self._handle_mismatch(run, commit)
            return
        run.outputs.is_verified = True
        if not run.is_durable:
            return
        self.applied = None
        self.version, self.digest = run.spec.step, commit.result.state_digest
        self._set_image(run.image)
        if self.version >= self._failed_step:
            self.failure, self.failed_attempt_count = None, 0
        self.last_compute_s = run.compute_s
        self.settled_compute_s += run.compute_s
        self._context.report.compute_s += run.compute_s
        self._context.report.step_count += 1

    def _handle_mismatch(self, run: StepRun, commit: StageCommit) -> None:
        step, result = run.spec.step, run.result
        self._context.environment.log_event("commit_mismatch", step=step)
        if result is not None and run.spec == commit.spec:
            # The rollback also finds damage, but a quarantine can end this session first.
            is_stream_wrong = result.has_wrong_stream(commit.result)
            if is_stream_wrong or run.create_record().matches_commit(commit):
                self._context.report_corruption(f"the committed inputs of step {step} gave another result")
        self._delay_retry(step)
        self.roll_back()

    def _handle_error(self, run: StepRun, error: Exception) -> None:
        if isinstance(error, InvariantError):
            raise error
        text = str(error)[-_MAX_TRACEBACK_LENGTH:]
        self.failure = StepFailure(run.spec.step, run.generation, text)
        self._context.environment.log_event("step_failed", step=run.spec.step, traceback=text)
        self._delay_retry(run.spec.step)
        if self.applied is None:
            self.roll_back()  # The cause may be a fault in this worker's own memory.
        else:
            self._abort_run()
            self._discard_inputs()

    def _delay_retry(self, step: int) -> None:
        delay_s = min(_MAX_RETRY_DELAY_S, _MIN_RETRY_DELAY_S * 2 ** min(self.failed_attempt_count, 16))
        self.failed_attempt_count += 1
        self._failed_step = step
        self._retry_s = self._context.environment.get_time() + delay_s * 0.9
        self._context.environment.call_later(delay_s, ignore_result)

    def _set_image(self, image: StateImage | None) -> None:
        self.image = image
        if image is None:
            self._pins.clear_current()
        else:
            self._pins.set_current(self.version, image)

    def _abort_run(self) -> None:
        if (run := self.run) is not None:
            run.scope.close()
            self.run = None
            self.outputs.pop(run.spec.step, None)
            self._context.environment.submit(
                Lane.COMPUTE, self._executor.abort_step, ignore_result, _raise_error
            )

    def _discard_inputs(self) -> None:
        self._inbox.discard_unverified_inputs()
        self.discard_count += 1

    def _reset(self, version: int) -> None:
        self._abort_run()
        if self.applied is not None:
            self.applied.scope.close()
        self._state_scope.close()
        self._state_scope = Scope(self._context.environment)
        self._set_image(None)
        self.version, self.applied = version, None
        for step in [step for step in self.outputs if step > version]:
            del self.outputs[step]
        self._inbox.set_next_step(version + 1)
        self._discard_inputs()

    def _load_image(self, image: StateImage, is_checked: bool) -> None:
        def check_and_load() -> None:
            if not is_checked and (index := image.find_corrupt_chunk()) is not None:
                raise CorruptDataError(f"chunk {index} of the state in memory does not match its digest")
            self._executor.load(image)

        def fail_load(error: Exception) -> None:
            self._context.report_read_error(error)
            self.discard_state()

        self.digest = image.descriptor.compute_state_digest()
        self._state_scope.submit(Lane.COMPUTE, check_and_load, lambda _: self._set_image(image), fail_load)


def _mark_durable(run: StepRun) -> None:
    run.is_durable = True


def _raise_error(error: Exception) -> None:
    if not isinstance(error, ExecutorExitError):  # The next call fails too, and its rollback restarts it.
        raise error
