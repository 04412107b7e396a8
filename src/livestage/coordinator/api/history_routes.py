"""Handlers for the event history, the validation results and the training curve."""

import asyncio
import contextlib
from collections.abc import Awaitable
from functools import partial
from typing import Any, TypeVar

from aiohttp import web
from msgspec import Struct

from livestage.coordinator.api.curve import Curve, select_trimmed_points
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
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.history import MAX_EVENTS_PER_RESPONSE
from livestage.protocol.records import CommitRecord
from livestage.protocol.timeouts import TIMEOUTS
from livestage.protocol.validation import ValidationResult
from livestage.storage.log_format import STEPS_PER_SEGMENT

T = TypeVar("T")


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
        coordinator.add_commit_listener(self._record_step_time)

    def _record_step_time(self, record: CommitRecord) -> None:
        """A follower that reads older commits has not waited for them."""
        if self._coordinator.is_leader or self._coordinator.get_node().has_caught_up:
            self._curve.record_step_time(record.step, self._coordinator.get_step_wait())

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/events", partial(_get_items, self._history)),
            web.get("/v1/validations", partial(_get_items, self._validations)),
            web.post("/v1/validations", self._store_validation),
            web.get("/v1/curve", self._get_curve),
        ]

    async def record_curve(self) -> None:
        """As the leader, summarize the log's steps in the store, before a trim can delete them."""
        coordinator, last_step = self._coordinator, 0
        while True:
            await asyncio.sleep(TIMEOUTS.retry_s)
            with contextlib.suppress(LivestageError):
                if coordinator.is_leader and coordinator.get_head() >= last_step + STEPS_PER_SEGMENT:
                    points = await self._curve.extend_summary(
                        await self._history.read_curve(),
                        coordinator.get_first_log_step(),
                        coordinator.get_head(),
                    )
                    await self._history.write_curve(points)
                    last_step = max((point.step + point.step_count - 1 for point in points), default=0)

    async def _store_validation(self, request: web.Request) -> web.Response:
        result = await parse_json_body(request, ValidationResult)
        await await_callback(self._coordinator.confirm_leadership)
        if result.step > self._coordinator.get_head():
            raise InvalidInputError(f"step = {result.step}: that step is not committed")
        return create_json_response(await _await_store(self._validations.append_result(result)))

    async def _get_curve(self, request: web.Request) -> web.Response:
        first_step = parse_query(request, _CurveQuery).first_step
        first_log_step = self._coordinator.get_first_log_step()
        stored = await _await_store(self._history.read_curve()) if first_step < first_log_step else []
        trimmed = select_trimmed_points(stored, first_step, first_log_step)
        first_step = trimmed[0].step if trimmed else max(first_step, first_log_step)
        try:
            points = await self._curve.read_points(first_step, self._coordinator.get_head(), trimmed)
        except InvalidInputError as error:
            if self._coordinator.get_first_log_step() == first_log_step:
                raise
            raise UnavailableError(f"the log was trimmed during the request: {error}") from None
        return create_json_response(points)

    async def _read_commits(self, first_step: int, last_step: int) -> list[CommitRecord]:
        return await await_callback(lambda done: self._coordinator.read_commits(first_step, last_step, done))


async def _get_items(history: PagedHistory[Any, Any], request: web.Request) -> web.Response:
    query = parse_query(request, _EventsQuery)
    limit = min(query.limit, MAX_EVENTS_PER_RESPONSE)
    return create_json_response(await _await_store(history.read_items(query.after, query.before, limit)))


async def _await_store(operation: Awaitable[T]) -> T:
    try:
        async with asyncio.timeout(OPERATION_TIMEOUT_S):
            return await operation
    except TimeoutError:
        raise UnavailableError(f"the metadata store gave no result within {OPERATION_TIMEOUT_S} s") from None
