"""Measures for how long the next step has had its batch. Followers do so too, for a failover."""

from livestage.coordinator import schema
from livestage.coordinator.context import Context
from livestage.coordinator.leader.status import is_step_due
from livestage.coordinator.node import Node
from livestage.protocol.records import ControlKind
from livestage.protocol.timeouts import TIMEOUTS


class StepTimer:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._due_time = 0.0
        self._catch_up_time = 0.0
        """A wait that this process has measured since then may have begun earlier."""

    def get_wait(self) -> float:
        return self._context.get_time() - self._due_time

    def restart_wait(self) -> None:
        self._due_time = self._context.get_time()

    def handle_tick(self, node: Node | None) -> None:
        now = self._context.get_time()
        if node is None or not node.has_caught_up:
            self._catch_up_time = now
        has_batch = node is not None and (
            max(node.copy.confirmed.tail, node.witnesses.get_awaited_tail()) > node.log.head
        )
        if node is None or not has_batch or (node.leader is not None and not is_step_due(node.leader)):
            self.restart_wait()
        elif (
            node.leader is not None
            and self._due_time <= self._catch_up_time + TIMEOUTS.silence_s
            and (due_unix_time := _find_stored_due_time(node)) is not None
        ):
            wait_s = self._context.environment.get_unix_time() - due_unix_time
            self._due_time, self._catch_up_time = min(self._due_time, now - wait_s), float("-inf")


def _find_stored_due_time(node: Node) -> float | None:
    """The store has no time of the job's start or of a resume. Earlier releases stored no backlog time."""
    state = node.copy.get_state()
    backlog_time = schema.decode_value(node.copy.values, schema.BACKLOG_TIME_KEY, float, 0.0)
    is_resumed = any(
        item.kind is ControlKind.RESUME and item.step > state.head for item in state.settings.controls
    )
    if not (state.head and backlog_time) or is_resumed:
        return None
    return max(backlog_time, state.commits[state.head].committed_unix_s)
