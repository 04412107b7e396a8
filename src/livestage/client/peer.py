"""A client's own connections to workers, for transfers that bypass the coordinators."""

import asyncio
import os
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, Self, TypeVar

from livestage.protocol.nodes import TlsConfig
from livestage.protocol.status import ClusterStatus
from livestage.transport.environment import AsyncioEnvironment, run_event_loop

T = TypeVar("T")


class Peer:
    """Runs an `AsyncioEnvironment` with no listener on a background thread, while the context is open.

    The caller's thread stays free for blocking API requests, and reaches protocol code through `call`.
    """

    environment: AsyncioEnvironment

    def __init__(self, tls: TlsConfig, job_id: str) -> None:
        self.tls = tls
        self.job_id = job_id
        self.addresses: dict[str, str] = {}
        self._started: Future[None] = Future()
        self._failure: Exception | None = None
        self._thread = threading.Thread(
            target=lambda: run_event_loop(self._serve()), name="peer", daemon=True
        )

    def __enter__(self) -> Self:
        self._thread.start()
        self._started.result()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._loop.call_soon_threadsafe(self._stop_requested.set)
        self._thread.join()
        self.environment.join_lanes()

    def call(self, function: Callable[[], T]) -> T:
        """Return the result of `function` on the protocol thread. Raise an earlier callback's exception."""

        async def run_function() -> T:
            if self._failure is not None:
                raise self._failure
            return function()

        return self.run_coroutine(run_function())

    def run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def update_addresses(self, status: ClusterStatus) -> None:
        self.set_addresses({worker.name: worker.address for worker in status.workers})

    def set_addresses(self, addresses: dict[str, str]) -> None:
        def store_addresses() -> None:
            self.addresses.update(addresses)
            for name, address in addresses.items():
                self.environment.set_address(name, address)

        self.call(store_addresses)

    def describe_connection_errors(self) -> str:
        """Return a sentence to append to an error message, or nothing if every worker was reachable."""
        errors = self.call(lambda: {name: self.environment.get_peer_error(name) for name in self.addresses})
        failures = [f"{name}: {error}" for name, error in errors.items() if error is not None]
        return f". Connections to {len(failures)} workers failed, such as {failures[0]}" if failures else ""

    def _record_failure(self, error: Exception) -> None:
        self._failure = error

    async def _serve(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._stop_requested = asyncio.Event()
        with open(os.devnull, "w") as log_stream:
            try:
                self.environment = AsyncioEnvironment(
                    "client",
                    self.tls,
                    self.job_id,
                    is_client=True,
                    log_stream=log_stream,
                    on_failure=self._record_failure,
                )
            except Exception as error:
                self._started.set_exception(error)
                return
            self._started.set_result(None)
            await self._stop_requested.wait()
            self.environment.close()
