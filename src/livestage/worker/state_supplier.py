"""Decides where a worker's state comes from: its own checkpoint, the job's seed, or a copy."""

from functools import partial

from livestage.protocol.environment import Lane
from livestage.protocol.messages import NO_VERSION, PinResponse
from livestage.protocol.state import StageExecutor, StateImage
from livestage.storage.worker_disk import get_partial_path
from livestage.transfer.reader import RangeReader
from livestage.worker.checkpointer import Checkpointer
from livestage.worker.commit_cache import CommitCache
from livestage.worker.context import StageContext
from livestage.worker.record_fetcher import RecordFetcher
from livestage.worker.record_store import RecordStore
from livestage.worker.scope import ignore_result
from livestage.worker.state_copy import COPY_FILE_KIND, CopyPhase, StateCopy
from livestage.worker.stepper import Stepper

_RECORD_TIMEOUT_S = 2.5
_COPY_RETRY_DELAY_S = 2.0
_MAX_FAILED_ATTEMPTS = 5
URGENT_RECORD_SHARE = 0.35
"""If new step records exceed this share of a learner's download, yielding costs more than it saves."""
_MIN_RATE_SAMPLE_STEPS = 3
MAX_OUTDATED_COPY_COUNT = 2
"""Copies that end without the worker reaching the head. One can be due to a fault that has since ended."""
ABANDONED_COPY_DELAY_S = 120.0
"""Outlasts the leader's timeout for an idle learner, so the leader reports it and uses another server."""
_LAG_SAMPLE_INTERVAL_S = 8.0
MAX_CATCH_UP_S = 30.0
"""A replay that would take longer to reach the moving head is compared with a copy."""
MIN_SKIPPED_COMPUTE_S = 10.0
_COPY_TIME_FACTOR = 1.5
_ASSUMED_BYTES_PER_S = 125e6
"""Step records can be too small to measure the link, so their rate is only a lower bound."""


class StateSupplier:
    def __init__(
        self,
        context: StageContext,
        executor: StageExecutor,
        commits: CommitCache,
        reader: RangeReader,
        records: RecordStore,
        fetcher: RecordFetcher,
        checkpointer: Checkpointer,
        stepper: Stepper,
    ) -> None:
        self.copy: StateCopy | None = None
        self._context = context
        self._executor = executor
        self._commits = commits
        self._reader = reader
        self._records = records
        self._fetcher = fetcher
        self._checkpointer = checkpointer
        self._stepper = stepper
        self._is_busy = False
        self._is_catching_up = False
        """The choice for step records is made, and stands for as long as they arrive."""
        self._finished_chunk_bytes = 0
        self._copy_retry_s = 0.0
        self._download_start = (context.view.head, 0)
        """The head and the reader's received bytes before the current catch-up's first download."""
        self._lag_sample: tuple[float, int] | None = None
        """The time, and the steps between the worker's version and the head."""
        self._is_replay_slow = False
        self._outdated_copy_count = 0
        self._abandoned_until_s: float | None = None
        self._may_have_old_partial_file = True
        self._initial_image: StateImage | None = None

    @property
    def chunk_bytes(self) -> int:
        return self._finished_chunk_bytes + (0 if self.copy is None else self.copy.chunk_bytes)

    @property
    def is_copy_active(self) -> bool:
        """Whether a copy is making progress, so that catching up by other means would be wasted."""
        return self.copy is not None and (bool(self.copy.sources) or self.copy.phase is CopyPhase.PUBLISHING)

    @property
    def has_abandoned_copy(self) -> bool:
        return self._abandoned_until_s is not None

    @property
    def is_copy_reading(self) -> bool:
        return self.copy is not None and self.copy.phase is CopyPhase.READING

    def handle_offer(self, sender: str, offer: PinResponse) -> None:
        is_newer = offer.stage == self._context.stage and offer.version > self._stepper.version
        is_from_recovery = all(peer.name != sender for peer in self._context.view.members)
        if (
            self.copy is None
            and is_newer
            and is_from_recovery
            and not self._context.is_holder
            and not self._is_busy
        ):
            self._start_copy()
        if self.copy is not None:
            self.copy.handle_offer(sender, offer)

    def advance(self, input_wait_s: float) -> None:
        """`input_wait_s` is for how long the next step, if committed, has received no input."""
        stepper, checkpointer = self._stepper, self._checkpointer
        self._track_catch_up()
        self._track_lag()
        if self._is_busy or stepper.is_loading:
            return
        if self.copy is not None:
            self._advance_copy(self.copy)
        if stepper.is_loading or (self.copy is not None and self.copy.phase is CopyPhase.PUBLISHING):
            return
        if stepper.version == NO_VERSION:
            self._find_state()
        elif stepper.version >= self._context.view.head:
            self._is_catching_up = False
            self._delete_old_partial_file()
        elif checkpointer.versions[-1] >= stepper.next_step and not self._has_input_record(stepper.next_step):
            self._load_checkpoint(checkpointer.versions[-1])  # A damaged record precedes it.
        elif self.copy is None and self._is_copy_better(input_wait_s):
            self._start_copy()

    def _track_catch_up(self) -> None:
        """Make the download urgent while it gains too slowly on the head. See journal/pacing.md."""
        view, reader = self._context.view, self._reader
        has_caught_up = self._context.is_holder or self._stepper.version >= view.head
        if has_caught_up:
            self._outdated_copy_count, self._abandoned_until_s = 0, None
            self._context.report.disk_errors.pop(COPY_FILE_KIND, None)  # No later copy would clear it.
        if has_caught_up or reader.received_bytes == self._download_start[1]:
            self._download_start = (view.head, reader.received_bytes)
        step_count = view.head - self._download_start[0]
        received_bytes = reader.received_bytes - self._download_start[1]
        reader.is_urgent = view.is_urgent or (
            step_count >= _MIN_RATE_SAMPLE_STEPS
            and step_count * self._records.record_bytes > URGENT_RECORD_SHARE * received_bytes
        )

    def _track_lag(self) -> None:
        context, version = self._context, self._stepper.version
        now_s, lag_steps = context.environment.get_time(), context.view.head - version
        if context.is_holder or version == NO_VERSION or self.copy is not None or lag_steps <= 0:
            self._lag_sample, self._is_replay_slow = None, False
        elif self._lag_sample is None:
            self._lag_sample = (now_s, lag_steps)
        elif (elapsed_s := now_s - self._lag_sample[0]) >= _LAG_SAMPLE_INTERVAL_S:
            gained_steps_per_s = (self._lag_sample[1] - lag_steps) / elapsed_s
            self._is_replay_slow = lag_steps > gained_steps_per_s * MAX_CATCH_UP_S
            self._lag_sample = (now_s, lag_steps)

    def _is_replay_compute_bound(self) -> bool:
        """Return whether a first copy would skip more compute than it costs. See journal/redundancy.md."""
        context, stepper = self._context, self._stepper
        holder_count = sum(peer.is_holder for peer in context.get_other_members())
        if not self._is_replay_slow or self._outdated_copy_count or holder_count < 2:
            return False
        copy_s = context.state_bytes / max(self._reader.meter.peak_bytes_per_s, _ASSUMED_BYTES_PER_S)
        replay_s = (context.view.head - stepper.version) * stepper.last_compute_s
        return replay_s > max(MIN_SKIPPED_COMPUTE_S, _COPY_TIME_FACTOR * copy_s)

    def _delete_old_partial_file(self) -> None:
        """An earlier process may have left a copy that step records have made unnecessary."""
        if self._may_have_old_partial_file and self.copy is None:
            self._may_have_old_partial_file = False
            context = self._context
            delete_file = partial(context.file_system.delete, get_partial_path(context.stage))
            context.environment.submit(Lane.BULK_DISK, delete_file, ignore_result, ignore_result)

    def _has_input_record(self, step: int) -> bool:
        run = self._stepper.run
        return self._fetcher.has_local_record(step) or (run is not None and run.has_all_inputs)

    def _find_state(self) -> None:
        context, versions = self._context, self._checkpointer.versions
        if versions and self._initial_image is not None:
            self._stepper.load_version(0, self._initial_image)
            self._discard_initial_image()
        elif versions:
            # Outputs of the steps after the retention floor must be recomputed for lagging neighbors.
            self._load_checkpoint(
                max([v for v in versions if v <= context.view.retention_floor] or versions[:1])
            )
        elif self._initial_image is not None:
            self._store_initial_image(self._initial_image)
        elif (
            context.view.head == 0 and context.manifest.config.initial_snapshot is None and self.copy is None
        ):
            if context.report.refusal is None:
                self._is_busy = True
                context.environment.submit(
                    Lane.COMPUTE, self._create_initial_image, self._check_initial_image, self._refuse
                )
        elif self.copy is None:
            self._start_copy()

    def _is_copy_better(self, input_wait_s: float) -> bool:
        context, stepper = self._context, self._stepper
        if context.is_holder or not context.get_other_members():
            return False
        if stepper.next_step < self._commits.first_available_step:
            return True
        if input_wait_s >= _RECORD_TIMEOUT_S and self._fetcher.is_record_refused(stepper.next_step):
            return True
        if stepper.failed_attempt_count >= _MAX_FAILED_ATTEMPTS:
            return True
        if self._fetcher.is_record_invalid(stepper.next_step) or self._is_replay_compute_bound():
            return True
        if self._is_catching_up or not any(peer.is_holder for peer in context.get_other_members()):
            return False
        last_local_step = max(stepper.version, max(self._records.sizes, default=0))
        missing_bytes = (context.view.head - last_local_step) * self._records.record_bytes
        self._is_catching_up = missing_bytes <= self._records.catch_up_limit_bytes
        return not self._is_catching_up

    def _load_checkpoint(self, version: int) -> None:
        def finish_load(image: StateImage | None) -> None:
            self._is_busy = False
            if image is not None:
                self._context.environment.log_event("checkpoint_loaded", version=version)
                self._stepper.load_version(version, image)

        self._is_busy = True
        self._stepper.discard_state()
        self._prepare_executor()
        self._checkpointer.load_checkpoint(version, finish_load)

    def _prepare_executor(self) -> None:
        """Build the module and fault in its memory while the state is read or copied."""
        self._context.environment.submit(Lane.COMPUTE, self._executor.prepare, ignore_result, self._refuse)

    def _create_initial_image(self) -> StateImage:
        self._executor.prepare()
        self._executor.initialize()
        return self._executor.capture()

    def _check_initial_image(self, image: StateImage) -> None:
        digest, expected = image.descriptor.compute_state_digest(), self._commits.get_state_digest(0) or b""
        if digest != expected:
            self._refuse(
                ValueError(f"its initial state has digest {digest.hex()}; expected {expected.hex()}")
            )
            return
        self._is_busy = False
        self._initial_image = image

    def _store_initial_image(self, image: StateImage) -> None:
        if self._checkpointer.can_write():
            self._checkpointer.write_checkpoint(0, image, 0.0, self._discard_initial_image)

    def _discard_initial_image(self) -> None:
        self._initial_image = None

    def _refuse(self, error: Exception) -> None:
        self._is_busy = False
        self._context.report.refusal = f"cannot build stage {self._context.stage}: {error}"

    def _is_copy_abandoned(self) -> bool:
        """Return whether this worker has fallen behind too often to copy again while the head can move."""
        context = self._context
        holder_count = sum(peer.is_holder for peer in context.get_other_members())
        if self._outdated_copy_count < MAX_OUTDATED_COPY_COUNT or holder_count < 2:
            return False
        now_s = context.environment.get_time()
        if self._abandoned_until_s is None:
            self._abandoned_until_s = now_s + ABANDONED_COPY_DELAY_S
            context.environment.log_event(
                "copy_abandoned",
                reason=f"{self._outdated_copy_count} copies fell behind the sources' step records",
                link_mbps=round(self._reader.meter.peak_bytes_per_s * 8e-6, 3),
                record_bytes=self._records.record_bytes,
            )
        return now_s < self._abandoned_until_s

    def _start_copy(self) -> None:
        context = self._context
        if context.environment.get_time() >= self._copy_retry_s and not self._is_copy_abandoned():
            self._abandoned_until_s = None
            context.environment.log_event("copy_started", own_version=self._stepper.version)
            self._prepare_executor()
            self.copy = StateCopy(context, self._commits, self._reader, lambda: self._stepper.image)

    def _is_copy_needed(self) -> bool:
        """A holder keeps its state, since adjacent holders may need its outputs of every later step."""
        context, version = self._context, self._stepper.version
        return version == NO_VERSION or (version < context.view.head and not context.is_holder)

    def _advance_copy(self, copy: StateCopy) -> None:
        context, stepper = self._context, self._stepper
        if copy.phase is CopyPhase.DONE:
            context.environment.log_event("copy_finished", version=copy.version, chunk_bytes=copy.chunk_bytes)
            self._checkpointer.replace_checkpoints(copy.version, stepper.settled_compute_s)
            stepper.load_version(copy.version, copy.take_image())
            self._is_catching_up = True
            self._outdated_copy_count += 1
        elif copy.phase is CopyPhase.EXPIRED:
            self._outdated_copy_count += 1
        elif copy.phase is CopyPhase.FAILED:
            self._copy_retry_s = context.environment.get_time() + _COPY_RETRY_DELAY_S
        elif copy.phase is not CopyPhase.PUBLISHING and not self._is_copy_needed():
            copy.cancel()
        else:
            self._checkpointer.cancel_write()
            copy.advance(stepper.version, bool(self._checkpointer.versions))
            return
        self._finished_chunk_bytes += copy.chunk_bytes
        self.copy = None
