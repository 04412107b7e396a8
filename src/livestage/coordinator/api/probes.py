"""Gives the coordinator the health facts that take I/O: the etcd members and the certificates' expiry."""

import asyncio
import contextlib

from livestage.coordinator.machine import Coordinator
from livestage.coordinator.stores.etcd_members import EtcdMemberProber
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import CoordinatorConfig
from livestage.transport.certificates import read_expiry_time

PROBE_INTERVAL_S = 1.0


class Probes:
    def __init__(self, coordinator: Coordinator, config: CoordinatorConfig) -> None:
        self.has_run = asyncio.Event()
        self._coordinator = coordinator
        self._config = config
        self._etcd = EtcdMemberProber(config.store) if config.store.kind == "etcd" else None
        self._expiry_time: float | None = None

    async def close(self) -> None:
        if self._etcd is not None:
            await self._etcd.close()

    async def repeat_probes(self) -> None:
        while True:
            await self.run_probes()
            await asyncio.sleep(PROBE_INTERVAL_S)

    async def run_probes(self) -> None:
        with contextlib.suppress(InvalidInputError):  # A renewal is replacing the files.
            self._expiry_time = await asyncio.to_thread(read_expiry_time, self._config)
        members = () if self._etcd is None else await self._etcd.probe_members()
        self._coordinator.record_probes(members, self._expiry_time)
        self.has_run.set()
