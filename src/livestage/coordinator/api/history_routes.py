"""Handlers for the event history, the validation results and the training curve."""

import asyncio
from collections.abc import Awaitable
from functools import partial
from typing import Any

from aiohttp import web
from msgspec import Struct

from livestage.coordinator.api.curve import Curve
from livestage.coordinator.api.http import (
    OPERATION_TIMEOUT_S,
    await_callback,
    create_json_response,
    parse_json_body,
    parse_query,
)
from livestage.coordinator.errors import UnavailableError
from livestage.coordinator.machine import Coordinator
from livestage.coordinator.stores.event_history import EventHistory, ValidationHistory
from livestage.coordinator.stores.paged_history import PagedHistory
from livestage.protocol import api
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.history import MAX_EVENTS_PER_RESPONSE
from livestage.protocol.records import CommitRecord
from livestage.protocol.validation import ValidationResult


class _EventsQuery(Struct, forbid_unknown_fields=True):
    after: api.Count = 0
    before: api.Count = api.MAX_INTEGER
    limit: api.PositiveCount = MAX_EVENTS_PER_RESPONSE


class _CurveQuery(Struct, forbid_unknown_fields=True):
    first_step: api.PositiveCount = 1


class HistoryRoutes:
    def __init__(
        self, coordinator: Coordinator, history: EventHistory, validations: ValidationHistory
    ) -> None:
        self._coordinator = coordinator
        self._history = history
        self._validations = validations
        self._curve = Curve(self._read_commits)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/events", partial(_get_items, self._history)),
            web.get("/v1/validations", partial(_get_items, self._validations)),
            web.post("/v1/validations", self._store_validation),
            web.get("/v1/curve", self._get_curve),
        ]

    async def _store_validation(self, request: web.Request) -> web.Response:
        result = await parse_json_body(request, ValidationResult)
        await await_callback(self._coordinator.confirm_leadership)
        if result.step > self._coordinator.get_head():
            raise InvalidInputError(f"step = {result.step}: that step is not committed")
        return await _create_store_response(self._validations.append_result(result))

    async def _get_curve(self, request: web.Request) -> web.Response:
        first_step = max(parse_query(request, _CurveQuery).first_step, self._coordinator.get_first_log_step())
        return create_json_response(await self._curve.read_points(first_step, self._coordinator.get_head()))

    async def _read_commits(self, first_step: int, last_step: int) -> list[CommitRecord]:
        return await await_callback(lambda done: self._coordinator.read_commits(first_step, last_step, done))


async def _get_items(history: PagedHistory[Any, Any], request: web.Request) -> web.Response:
    query = parse_query(request, _EventsQuery)
    limit = min(query.limit, MAX_EVENTS_PER_RESPONSE)
    return await _create_store_response(history.read_items(query.after, query.before, limit))


async def _create_store_response(operation: Awaitable[object]) -> web.Response:
    try:
        async with asyncio.timeout(OPERATION_TIMEOUT_S):
            return create_json_response(await operation)
    except TimeoutError:
        raise UnavailableError(f"the metadata store gave no result within {OPERATION_TIMEOUT_S} s") from None
