"""Handlers for the event history and the training curve."""

import asyncio
import statistics

from aiohttp import web
from msgspec import Struct

from livestage.coordinator.api.http import (
    OPERATION_TIMEOUT_S,
    await_callback,
    create_json_response,
    parse_query,
)
from livestage.coordinator.errors import UnavailableError
from livestage.coordinator.machine import Coordinator
from livestage.coordinator.stores.event_history import EventHistory
from livestage.protocol import api
from livestage.protocol.history import MAX_EVENTS_PER_RESPONSE, CurvePoint
from livestage.protocol.records import CommitRecord
from livestage.protocol.summaries import summarize_commit

MAX_CURVE_POINTS = 256
MAX_STEPS_PER_POINT = 16
"""A longer curve samples the log, so its cost does not grow with the job."""
MAX_CACHED_POINTS = 16 * MAX_CURVE_POINTS


class _EventsQuery(Struct, forbid_unknown_fields=True):
    after: api.Count = 0
    before: api.Count = api.MAX_INTEGER
    limit: api.PositiveCount = MAX_EVENTS_PER_RESPONSE


class _CurveQuery(Struct, forbid_unknown_fields=True):
    first_step: api.PositiveCount = 1


class HistoryRoutes:
    def __init__(self, coordinator: Coordinator, history: EventHistory) -> None:
        self._coordinator = coordinator
        self._history = history
        self._points: dict[tuple[int, int], CurvePoint] = {}
        """By first and last step, the least recently used first."""

    def list_routes(self) -> list[web.RouteDef]:
        return [web.get("/v1/events", self._get_events), web.get("/v1/curve", self._get_curve)]

    async def _get_events(self, request: web.Request) -> web.Response:
        query = parse_query(request, _EventsQuery)
        limit = min(query.limit, MAX_EVENTS_PER_RESPONSE)
        try:
            async with asyncio.timeout(OPERATION_TIMEOUT_S):
                return create_json_response(await self._history.read_events(query.after, query.before, limit))
        except TimeoutError:
            raise UnavailableError(
                f"the metadata store gave no result within {OPERATION_TIMEOUT_S} s"
            ) from None

    async def _get_curve(self, request: web.Request) -> web.Response:
        first_step = max(parse_query(request, _CurveQuery).first_step, self._coordinator.get_first_log_step())
        head = self._coordinator.get_head()
        # Points start at multiples of a power of two, so that they stay valid as the head advances.
        stride = 1 << (max(0, head - first_step) // MAX_CURVE_POINTS).bit_length()
        starts = range(first_step + (1 - first_step) % stride, head + 1, stride)
        count = min(stride, MAX_STEPS_PER_POINT)
        return create_json_response(
            [await self._get_point(start, min(head, start + count - 1)) for start in starts]
        )

    async def _get_point(self, first_step: int, last_step: int) -> CurvePoint:
        key = (first_step, last_step)
        cached = self._points.pop(key, None)
        point = self._points[key] = cached or await self._read_point(*key)
        if len(self._points) > MAX_CACHED_POINTS:
            del self._points[next(iter(self._points))]
        return point

    async def _read_point(self, first_step: int, last_step: int) -> CurvePoint:
        records: list[CommitRecord] = await await_callback(
            lambda done: self._coordinator.read_commits(first_step, last_step, done)
        )
        losses = [commit.loss for commit in map(summarize_commit, records) if commit.loss is not None]
        return CurvePoint(
            step=first_step,
            step_count=len(records),
            unix_time=records[0].committed_unix_s,
            mean_loss=statistics.fmean(losses) if losses else None,
            min_loss=min(losses, default=None),
            max_loss=max(losses, default=None),
        )
