"""Handlers that work without a leader: an operator starts a job, or chooses between two histories."""

from aiohttp import web

from livestage.coordinator.api.http import await_callback, create_json_response
from livestage.coordinator.machine import Coordinator

START_PATHS = ("/v1/history", "/v1/history/start", "/v1/history/choose")


class StartRoutes:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator

    def list_routes(self) -> list[web.RouteDef]:
        summary_path, start_path, choice_path = START_PATHS
        return [
            web.get(summary_path, self._get_summary),
            web.post(start_path, self._start_job),
            web.post(choice_path, self._choose_history),
        ]

    async def _get_summary(self, request: web.Request) -> web.Response:
        return create_json_response(self._coordinator.get_node().summarize_history())

    async def _start_job(self, request: web.Request) -> web.Response:
        self._coordinator.get_node().override_start()
        return await self._get_summary(request)

    async def _choose_history(self, request: web.Request) -> web.Response:
        await await_callback(self._coordinator.choose_own_history)
        return await self._get_summary(request)
