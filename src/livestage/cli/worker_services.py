"""What `livestage worker` runs beside the worker, if its options ask for it."""

import asyncio
import os
from pathlib import Path

from aiohttp import web

from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.provisioning.fleet_config import join_address
from livestage.provisioning.kubernetes import KubernetesNode
from livestage.transport.environment import AsyncioEnvironment
from livestage.transport.sockets import create_listener
from livestage.worker.driver import Worker

NODE_POLL_INTERVAL_S = 2.0
CORDON_TIMEOUT_S = 86400.0
"""A cordon names no deadline. The SIGTERM of an eviction sets one."""


async def serve_health(port: int, worker: Worker, environment: AsyncioEnvironment) -> None:
    """Answer on loopback. Liveness is that of the event loop, since a restart brings no leader back."""

    async def get_liveness(_: web.Request) -> web.Response:
        return web.Response(text="live\n")

    async def get_readiness(_: web.Request) -> web.Response:
        problem = worker.machine.find_readiness_problem(environment.get_time())
        return web.Response(text=f"{problem or 'ready'}\n", status=503 if problem else 200)

    application = web.Application()
    application.add_routes([web.get("/healthz", get_liveness), web.get("/readyz", get_readiness)])
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.05)
    await runner.setup()
    try:
        await web.SockSite(runner, create_listener(f"127.0.0.1:{port}", "127.0.0.1")).start()
        await asyncio.Event().wait()
    finally:
        await runner.cleanup()


def create_node(pod_name: str, account_directory: Path) -> KubernetesNode:
    host, port = os.environ.get("KUBERNETES_SERVICE_HOST"), os.environ.get("KUBERNETES_SERVICE_PORT", "")
    if not (host and port.isdecimal()):
        raise InvalidInputError(
            "--pod needs KUBERNETES_SERVICE_HOST and KUBERNETES_SERVICE_PORT, which a pod has"
        )
    return KubernetesNode(join_address(host, int(port)), pod_name, account_directory)


async def watch_node(node: KubernetesNode, worker: Worker, environment: AsyncioEnvironment) -> None:
    """Drain while the node is unavailable. An error of the API changes nothing."""
    last_problem = None
    while True:
        try:
            if await node.is_unavailable():
                environment.run_callback(worker.start_drain, CORDON_TIMEOUT_S, "kubernetes")
            else:
                environment.run_callback(worker.withdraw_drain, "kubernetes")
            last_problem = None
        except LivestageError as error:
            if (problem := str(error)) != last_problem:
                environment.log_event("kubernetes_error", error=(last_problem := problem))
        await asyncio.sleep(NODE_POLL_INTERVAL_S)
