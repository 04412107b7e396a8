"""Handlers for the event history and the training curve."""

import asyncio

from aiohttp import web
from msgspec import Struct

from livestage.coordinator.api.curve import Curve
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
from livestage.protocol.history import MAX_EVENTS_PER_RESPONSE
from livestage.protocol.records import CommitRecord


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
        self._curve = Curve(self._read_commits)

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
        return create_json_response(await self._curve.read_points(first_step, self._coordinator.get_head()))

    async def _read_commits(self, first_step: int, last_step: int) -> list[CommitRecord]:
        return await await_callback(lambda done: self._coordinator.read_commits(first_step, last_step, done))
