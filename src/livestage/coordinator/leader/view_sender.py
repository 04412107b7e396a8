"""Gets each worker's newest view to it: as a delta that its whole stage shares, or else in full."""

import math
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from livestage.coordinator.context import Context
from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.protocol.messages import Heartbeat, View, ViewDelta
from livestage.protocol.timeouts import TIMEOUTS
from livestage.protocol.view_deltas import create_delta

OwnFields = dict[str, Any]
"""The fields of a view in which workers of one stage can differ."""


@dataclass(slots=True)
class _SentView:
    shared_view: View
    own_fields: OwnFields
    sent_time: float
    """Minus infinity if the worker was silent, and the view was not sent."""

    def create_view(self) -> View:
        return replace(self.shared_view, **self.own_fields)


class ViewSender:
    def __init__(self, context: Context, fleet: Fleet) -> None:
        self._context = context
        self._fleet = fleet
        self._sent_views: dict[str, _SentView] = {}
        self._last_delta: tuple[View, View, ViewDelta] | None = None
        """With the two shared views that it connects."""

    def has_last_view(self, name: str, heartbeat: Heartbeat) -> bool:
        if (sent := self._sent_views.get(name)) is None:
            return False
        return (
            heartbeat.view_sequence == sent.shared_view.sequence and heartbeat.term == sent.shared_view.term
        )

    def send_view(self, worker: WorkerState, shared_view: View, own_fields: OwnFields) -> None:
        name, sent = worker.member.name, _SentView(shared_view, own_fields, -math.inf)
        base, self._sent_views[name] = self._sent_views.get(name), sent
        if not worker.is_live:
            return
        sent.sent_time = self._context.get_time()
        if base is not None and base.sent_time > -math.inf and base.own_fields == own_fields:
            self._context.environment.send(name, self._get_delta(base.shared_view, shared_view))
        else:
            self._context.environment.send(name, sent.create_view())

    def repeat_view(self, name: str, is_missed: bool) -> None:
        """Unless `is_missed`, the heartbeat that asks for it may only have crossed the view."""
        if (sent := self._sent_views.get(name)) is None:
            return
        now, environment = self._context.get_time(), self._context.environment
        interval_s = self._fleet.get_repeat_interval(TIMEOUTS.tick_s) + environment.get_backlog_s()
        if is_missed or now - sent.sent_time >= interval_s:
            sent.sent_time = now
            environment.send(name, sent.create_view())

    def discard_view(self, name: str) -> None:
        self._sent_views.pop(name, None)

    def _get_delta(self, base: View, view: View) -> ViewDelta:
        last = self._last_delta
        if last is None or last[0] is not base or last[1] is not view:
            last = self._last_delta = (base, view, create_delta(base, view))
        return last[2]
