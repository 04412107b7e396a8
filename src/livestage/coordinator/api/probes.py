"""Gives the coordinator the health facts that take I/O: the etcd members and the certificates' expiry."""

import asyncio
import contextlib
import time
from collections.abc import Sequence

from msgspec.structs import replace

from livestage.coordinator.machine import Coordinator
from livestage.coordinator.stores import AsyncioStore
from livestage.coordinator.stores.etcd import EtcdStore
from livestage.coordinator.stores.etcd_gateway import validate_endpoints
from livestage.coordinator.stores.etcd_members import EtcdMemberProber
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import CoordinatorConfig
from livestage.protocol.status import StoreMemberState
from livestage.transport.certificates import read_expiry_time

PROBE_INTERVAL_S = 1.0


class Probes:
    def __init__(
        self, coordinator: Coordinator, config: CoordinatorConfig, stores: Sequence[AsyncioStore]
    ) -> None:
        self._coordinator = coordinator
        self._config = config
        job_id = coordinator.manifest.job_id
        self._etcd = EtcdMemberProber(config.store, job_id, stores) if config.store.kind == "etcd" else None
        self._expiry_time: float | None = None
        self._lock = asyncio.Lock()
        self._started_count = 0
        self._full_probe_deadline = 0.0
        self._is_valid_for_leader = False
        self._etcd_stores = [store for store in stores if isinstance(store, EtcdStore)]
        self._store_endpoints = config.store.endpoints
        coordinator.add_leadership_listener(self._update_store_endpoints)

    async def close(self) -> None:
        if self._etcd is not None:
            await self._etcd.close()

    async def repeat_probes(self) -> None:
        while True:
            await self.run_probes()
            await asyncio.sleep(PROBE_INTERVAL_S)

    async def prepare_status(self) -> None:
        """Probe again if this coordinator leads although the last probe, from before that, found no etcd."""
        if self._coordinator.is_leader and not self._is_valid_for_leader:
            await self.run_probes()

    async def run_full_probes(self, duration_s: float) -> None:
        """Wait for `duration_s` and for a new round. Until then, rounds read etcd's peer connections too."""
        self._full_probe_deadline = max(self._full_probe_deadline, time.monotonic() + duration_s)
        await asyncio.gather(asyncio.sleep(duration_s), self.run_probes())

    async def find_unheard_members(self) -> dict[str, tuple[str, ...]]:
        """Return by etcd member the peers from which it has received no data after this call."""
        if self._etcd is None:
            return {}
        config = replace(self._config.store, endpoints=tuple(self._list_store_endpoints()))
        prober = EtcdMemberProber(config, self._coordinator.manifest.job_id)
        try:
            members = await prober.probe_links()
        finally:
            await prober.close()
        return {
            member.name: tuple(other.name for other in members if other is not member)
            if member.problem
            else member.unreachable_members
            for member in members
        }

    async def run_probes(self) -> None:
        """Return after a round that started after this call. Concurrent calls share one."""
        started_count = self._started_count
        async with self._lock:
            if self._started_count > started_count:
                return
            self._started_count += 1
            is_full = time.monotonic() < self._full_probe_deadline
            was_leader = self._coordinator.is_leader
            with contextlib.suppress(InvalidInputError):  # A renewal is replacing the files.
                self._expiry_time = await asyncio.to_thread(read_expiry_time, self._config)
            if self._etcd is not None:
                self._etcd.set_endpoints(self._list_store_endpoints())
            members = () if self._etcd is None else await self._etcd.probe_members(is_full)
            self._coordinator.record_probes(members, self._expiry_time)
            has_majority = not members or any(member.state is StoreMemberState.HEALTHY for member in members)
            self._is_valid_for_leader = was_leader or has_majority

    def _list_store_endpoints(self) -> list[str]:
        """The first configured one is the nearest, and stays first."""
        urls = validate_endpoints(replace(self._config.store, endpoints=self._store_endpoints))
        return sorted(urls, key=lambda url: url != self._config.store.endpoints[0])

    def _update_store_endpoints(self) -> None:
        endpoints = self._coordinator.coordinator_set.store_endpoints or self._config.store.endpoints
        if endpoints != self._store_endpoints:
            self._store_endpoints = endpoints
            for store in self._etcd_stores:
                store.set_endpoints(self._list_store_endpoints())
