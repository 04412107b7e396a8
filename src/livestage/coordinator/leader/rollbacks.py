"""Makes the next step one that restores an earlier version, whose images a client offers to the holders.

    none -> loading -> pending -> committed        loading | pending -> cancelled

Training continues while the holders download the images. It stops only while the rollback is pending.
The commit's transaction has all of its effects, so a cancelled rollback changes nothing.
"""

import itertools
import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from livestage.coordinator.context import Context
from livestage.coordinator.errors import ConflictError
from livestage.coordinator.leader.commands import add_settings
from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.coordinator.leader.health import get_current_failure
from livestage.coordinator.leader.retraining import Retrainer
from livestage.coordinator.schema import StoredRollback, StoredState
from livestage.coordinator.transactions import Draft
from livestage.protocol.api import RollbackProgress, RollbackRequest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.messages import RollbackReport
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.records import Rollback
from livestage.protocol.revisions import get_revision_number
from livestage.protocol.text import format_names
from livestage.protocol.timeouts import TIMEOUTS

MAX_PENDING_S = TIMEOUTS.restart_s
"""Commits resume within P4's 30 s."""
MAX_PAUSED_PENDING_S = TIMEOUTS.max_backoff_s
"""No training waits in a paused job, so slow disks have time to sync a large state."""
MAX_RETRAINED_RANGES = 1024
MAX_FAILURE_LENGTH = 1000
_CANCELLED_BY_CLIENT = "its command was interrupted"


@dataclass
class _Attempt:
    """What this leader has seen of one rollback."""

    attempt_id: int
    request_time: float
    pending_time: float = math.inf
    progress_times: dict[int, float] = field(default_factory=dict)
    """By stage, when a download last advanced, or no holder needed one."""
    received_bytes: dict[tuple[str, int], int] = field(default_factory=dict)
    """The highest count of each holder and incarnation."""
    is_ready: bool = False
    """The last request found every holder ready."""
    failure: str | None = None


class Rollbacks:
    def __init__(self, context: Context, state: StoredState, fleet: Fleet, retrainer: Retrainer) -> None:
        self._context = context
        self._state = state
        self._fleet = fleet
        self._retrainer = retrainer
        self._requested: tuple[RollbackRequest, Rollback] | None = None
        self._attempt = _Attempt(0, context.get_time())

    def handle_request(self, request: RollbackRequest, target: Rollback) -> RollbackProgress:
        """`target` has the committed digests of `request.version`."""
        stored = self._state.settings.rollback
        if stored is None or (stored.attempt_id, stored.target) != (request.attempt_id, target):
            self._check_order(request)
            if request.is_cancelled:
                # A delayed request can still be stored, but no holder gets an image for it.
                return RollbackProgress(failure=_CANCELLED_BY_CLIENT)
            self._check_request(request)
            self._requested = (request, target)
            return RollbackProgress()
        if stored.is_cancelled:
            return RollbackProgress(failure=stored.failure or "the leader did not hear its command")
        if self._state.get_active_rollback() is None:
            return RollbackProgress(stored.step, stored.last_skipped_step)
        attempt = self._get_attempt(stored)
        attempt.request_time = self._context.get_time()
        if request.is_cancelled:
            attempt.failure = attempt.failure or _CANCELLED_BY_CLIENT
        attempt.is_ready = self._are_holders_ready(stored)
        holders = [worker for stage in self._fleet.stages for worker in stage.get_live_holders()]
        return RollbackProgress(
            offered_workers=self._choose_offered_workers(stored),
            ready_count=sum(_is_ready(worker, stored) for worker in holders),
            holder_count=len(holders),
        )

    def handle_tick(self) -> None:
        if (stored := self._state.get_active_rollback()) is not None:
            attempt = self._get_attempt(stored)
            self._record_progress(stored, attempt)
            attempt.failure = attempt.failure or self._find_failure(stored, attempt)

    def add_change(self, draft: Draft) -> StoredRollback | None:
        """Return the changed rollback, if `draft` has one."""
        state, active = self._state, self._state.get_active_rollback()
        if active is None:
            if (stored := self._take_request()) is None:
                return None
            message = f"An operator began a rollback to step {stored.target.version}"
        elif failure := (attempt := self._get_attempt(active)).failure or self._find_failure(active, attempt):
            stored = replace(active, is_cancelled=True, failure=failure[:MAX_FAILURE_LENGTH])
            message = f"The rollback to step {active.target.version} was cancelled: {stored.failure}"
        elif (
            active.is_loading
            and attempt.is_ready
            and self._are_holders_ready(active)
            and not self._retrainer.has_unaccepted_batches()
        ):
            step = state.head + 1
            stored = replace(active, step=step, last_skipped_step=max(step, state.tail))
            message = f"The holders restore step {active.target.version}, as step {step}"
        else:
            return None
        add_settings(draft, state, rollback=stored)
        draft.on_applied.append(lambda: self._context.report_incident("control", message))
        return stored

    def _get_attempt(self, stored: StoredRollback) -> _Attempt:
        now = self._context.get_time()
        if self._attempt.attempt_id != stored.attempt_id:
            self._attempt = _Attempt(stored.attempt_id, now)
        if not stored.is_loading:
            self._attempt.pending_time = min(self._attempt.pending_time, now)
        return self._attempt

    def _check_order(self, request: RollbackRequest) -> None:
        stored = self._state.settings.rollback
        if self._state.get_active_rollback() or request.previous_id != (stored.attempt_id if stored else 0):
            raise ConflictError("another rollback has started; `livestage events` shows its result")

    def _check_request(self, request: RollbackRequest) -> None:
        state, ranges = self._state, request.retrained_ranges
        if request.version < (base_step := state.settings.base_step):
            raise InvalidInputError(
                f"version = {request.version}: the log was trimmed up to step {base_step}"
            )
        if request.version < (split_step := state.settings.split_step):
            raise InvalidInputError(
                f"version = {request.version}: the job has a new split from step {split_step}"
            )
        bounds = [
            request.version,
            *(step for first, last in ranges for step in (first - 1, last)),
            state.head,
        ]
        is_ordered = all(low <= high for low, high in itertools.pairwise(bounds))
        if len(ranges) > MAX_RETRAINED_RANGES or not is_ordered or any(a > b for a, b in ranges):
            raise InvalidInputError(
                f"retrained_ranges: expected at most {MAX_RETRAINED_RANGES} disjoint ranges in ascending "
                f"order, from step {request.version + 1} to {state.head}"
            )

    def _take_request(self) -> StoredRollback | None:
        """Only one rollback is stored, so the previous one's skipped steps must commit first."""
        requested, self._requested = self._requested, None
        if requested is None or self._state.head < self._state.settings.last_skipped_step:
            return None
        request, target = requested
        try:  # Another transaction may have been in flight when the request arrived.
            self._check_order(request)
            self._check_request(request)
        except (ConflictError, InvalidInputError):
            return None
        return StoredRollback(
            request.attempt_id,
            target,
            0,
            0,
            revision=request.revision,
            retrained_ranges=request.retrained_ranges,
        )

    def _list_waiting_holders(self, stored: StoredRollback, stage: int) -> list[str]:
        holders = self._fleet.stages[stage].get_live_holders()
        return [worker.member.name for worker in holders if not _is_ready(worker, stored)]

    def _is_stage_ready(self, stored: StoredRollback, stage: int) -> bool:
        is_short = self._fleet.stages[stage].is_short_of_holders()
        return not (is_short or self._list_waiting_holders(stored, stage))

    def _are_holders_ready(self, stored: StoredRollback) -> bool:
        return all(self._is_stage_ready(stored, stage) for stage in range(len(self._fleet.stages)))

    def _get_stall_s(self, stage: int) -> float:
        now = self._context.get_time()
        return now - self._attempt.progress_times.get(stage, now)

    def _choose_offered_workers(self, stored: StoredRollback) -> tuple[str, ...]:
        """Each image crosses the client's link once, unless the downloads of its stage stall."""
        names = []
        for index, stage in enumerate(self._fleet.stages):
            waiting = self._list_waiting_holders(stored, index)
            if self._get_stall_s(index) > TIMEOUTS.demotion_s:
                names += waiting
            elif len(waiting) == len(stage.get_live_holders()):
                names += waiting[:1]
        return tuple(names)

    def _record_progress(self, stored: StoredRollback, attempt: _Attempt) -> None:
        now = self._context.get_time()
        for index, stage in enumerate(self._fleet.stages):
            if index not in attempt.progress_times or self._is_stage_ready(stored, index):
                attempt.progress_times[index] = now
            for worker in stage.holders:
                key, report = (worker.member.name, worker.member.incarnation), _get_report(worker, stored)
                if report is not None and report.received_bytes > attempt.received_bytes.get(key, 0):
                    attempt.received_bytes[key], attempt.progress_times[index] = report.received_bytes, now

    def _find_failure(self, stored: StoredRollback, attempt: _Attempt) -> str | None:
        state, now = self._state, self._context.get_time()
        if now - attempt.request_time > TIMEOUTS.trend_s:
            return f"the leader did not hear its command for {TIMEOUTS.trend_s:g} s"
        if stored.revision not in (None, number := get_revision_number(state.settings.revision)):
            return f"an update stored revision {number} meanwhile; repeat the command"
        is_paused = state.settings.pause_step is not None
        if now - attempt.pending_time > (timeout_s := MAX_PAUSED_PENDING_S if is_paused else MAX_PENDING_S):
            advice = "" if is_paused else f"; after `livestage pause` they have {MAX_PAUSED_PENDING_S:g} s"
            return f"not every holder restored the state within {timeout_s:g} s{advice}"
        for index, stage in enumerate(self._fleet.stages):
            for worker in stage.get_live_holders():
                if (report := _get_report(worker, stored)) is not None and report.refusal is not None:
                    return f"{worker.member.name} has {report.refusal}"
                if not stored.is_loading and (failure := get_current_failure(worker, state)) is not None:
                    return f"{worker.member.name} cannot load the state: {failure.traceback[-800:]}"
            if self._get_stall_s(index) > TIMEOUTS.absence_s:
                if not (names := self._list_waiting_holders(stored, index)):
                    return f"stage {index} has fewer than {QUORUM_SIZE} live holders on separate servers"
                return (
                    f"{format_names(names)} made no progress with the state for {TIMEOUTS.absence_s:g} s; "
                    "check their links, disks and version, or drain them"
                )
        return None


def _get_report(worker: WorkerState, stored: StoredRollback) -> RollbackReport | None:
    report = None if worker.report is None else worker.report.rollback
    return report if report is not None and report.version == stored.target.version else None


def _is_ready(worker: WorkerState, stored: StoredRollback) -> bool:
    return (report := _get_report(worker, stored)) is not None and report.is_ready
