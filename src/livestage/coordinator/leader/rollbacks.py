"""Makes the next step one that restores an earlier version, whose images a client offers to the holders.

    none -> pending -> committed | cancelled

A rollback whose client falls silent is cancelled, and the step then trains on its batch after all.
"""

from msgspec.structs import replace

from livestage.coordinator.context import Context
from livestage.coordinator.errors import ConflictError
from livestage.coordinator.leader.commands import add_settings
from livestage.coordinator.leader.controls import create_step_spec
from livestage.coordinator.leader.sequencer import Sequencer
from livestage.coordinator.schema import StoredRollback, StoredState
from livestage.coordinator.transactions import Draft
from livestage.protocol.api import RollbackProgress, RollbackRequest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import ROLLBACK_PRODUCER, Rollback
from livestage.protocol.timeouts import TIMEOUTS

EMPTY_BATCH = (2).to_bytes(8, "little") + b"{}"


class Rollbacks:
    def __init__(self, context: Context, state: StoredState, sequencer: Sequencer) -> None:
        self._context = context
        self._state = state
        self._sequencer = sequencer
        self._requested: tuple[RollbackRequest, Rollback] | None = None
        self._request_time = context.get_time()

    def handle_request(self, request: RollbackRequest, target: Rollback) -> RollbackProgress:
        """`target` has the committed digests of `request.version`."""
        state, stored = self._state, self._state.settings.rollback
        if stored is not None and (stored.attempt_id, stored.target) == (request.attempt_id, target):
            if stored.is_cancelled:
                raise ConflictError("the rollback was cancelled, since the leader did not hear this client")
            self._request_time = self._context.get_time()
            if stored.step <= state.head:
                return RollbackProgress(stored.step, stored.last_skipped_step)
            if stored.step <= state.tail:
                return RollbackProgress(spec=create_step_spec(state, stored.step, self._context.manifest))
        elif state.get_pending_rollback() or request.previous_id != (stored.attempt_id if stored else 0):
            raise ConflictError("another rollback has started; `livestage events` shows its result")
        elif target.version < (base_step := state.settings.base_step):
            raise InvalidInputError(f"version = {target.version}: the log was trimmed up to step {base_step}")
        elif self._requested is None and state.head >= state.settings.last_skipped_step:
            # Only one rollback is stored, so the previous one's skipped steps must commit first.
            self._requested, self._request_time = (request, target), self._context.get_time()
        return RollbackProgress()

    def handle_tick(self) -> None:
        """Every step has a batch, so a rollback of an idle job gets an empty one."""
        if self._state.get_pending_rollback() is not None:
            self._sequencer.fill_empty_queue(ROLLBACK_PRODUCER, memoryview(EMPTY_BATCH))

    def add_change(self, draft: Draft) -> bool:
        state, pending = self._state, self._state.get_pending_rollback()
        if self._requested is not None and self._requested[1].version < state.settings.base_step:
            self._requested = None  # A trim was in flight when the request arrived.
        if self._requested is not None:
            (request, target), step = self._requested, state.head + 1
            stored = StoredRollback(request.attempt_id, target, step, max(step, state.tail))
            message = f"An operator began a rollback to step {target.version}, as step {step}"
        elif pending is not None and self._context.get_time() - self._request_time > TIMEOUTS.trend_s:
            stored = replace(pending, is_cancelled=True)
            message = f"The rollback to step {pending.target.version} was cancelled: its command has ended"
        else:
            return False

        def handle_applied() -> None:
            self._requested = None
            self._context.report_incident("control", message)

        add_settings(draft, state, rollback=stored)
        draft.on_applied.append(handle_applied)
        return True
