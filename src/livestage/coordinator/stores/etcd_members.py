"""Probes every etcd member, since a transaction shows only that some majority works.

A member is healthy if it serves a linearizable read, for which it must reach a leader and have applied
all committed entries, and has the majority's contents. Only the configured endpoints are contacted.

A member can leave and rejoin with other contents between two transactions, so that none fails. The stores
therefore discard an endpoint that is not healthy.
"""

import asyncio
import contextlib
import math
import re
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import TypeVar

from msgspec import Struct, field
from msgspec.structs import replace

from livestage.coordinator.stores.base import AsyncioStore, StoreUnavailableError
from livestage.coordinator.stores.etcd import EtcdStore
from livestage.coordinator.stores.etcd_comparison import PROBE_TIMEOUT_S, MemberComparison
from livestage.coordinator.stores.etcd_gateway import EtcdGateway
from livestage.coordinator.stores.etcd_links import find_heard_peers
from livestage.protocol.nodes import StoreConfig
from livestage.protocol.status import StoreMemberState, StoreMemberStatus

T = TypeVar("T")

FULL_PROBE_INTERVAL_S = 10.0
"""While all members stay healthy, their member lists and peer connections are read this often."""
_CONFIRMATION_TIMEOUT_S = 0.2
MAX_PROBE_DURATION_S = _CONFIRMATION_TIMEOUT_S + PROBE_TIMEOUT_S
_ALARM_PATTERN = re.compile(r"(?:memberID:(\d+)\s+)?alarm:(\w+)")
"""etcd omits member id 0, with which it reports corruption that it cannot attribute to one member."""
_ACTIVE_PEER_PATTERN = re.compile(rb'\netcd_network_active_peers\{Local="\w+",Remote="([0-9a-f]+)"\} [1-9]')


class _Header(Struct):
    member_id: str


class _Status(Struct):
    header: _Header
    version: str = ""
    leader: str | None = None
    errors: list[str] = []
    """With the alarms of all members."""


class EtcdMember(Struct):
    member_id: str = field(name="ID")
    name: str = ""
    """Empty until a new member has started."""
    peer_urls: list[str] = field(name="peerURLs", default_factory=list)
    client_urls: list[str] = field(name="clientURLs", default_factory=list)
    is_learner: bool = field(name="isLearner", default=False)

    def get_name(self) -> str:
        return self.name or ",".join(self.peer_urls)


class _MemberList(Struct):
    members: list[EtcdMember]


async def list_members(gateway: EtcdGateway, endpoint: str) -> list[EtcdMember]:
    return (
        await gateway.post_request(endpoint, "cluster/member/list", {}, _MemberList, PROBE_TIMEOUT_S)
    ).members


@dataclass
class _Endpoint:
    url: str
    member_id: str | None = None
    version: str = ""
    state: StoreMemberState = StoreMemberState.DOWN
    problem: str | None = "no answer yet"
    alarms: tuple[tuple[str, str], ...] = ()
    active_peer_ids: set[str] | None = None
    """`None` until the member has served its metrics."""


class EtcdMemberProber:
    def __init__(self, config: StoreConfig, job_id: str, stores: Iterable[AsyncioStore] = ()) -> None:
        self._job_id = job_id
        self._stores = [store for store in stores if isinstance(store, EtcdStore)]
        self._gateway = EtcdGateway(config)
        self._endpoints = [_Endpoint(url) for url in self._gateway.endpoints]
        self._members: list[EtcdMember] = []
        self._full_probe_time = -math.inf

    async def close(self) -> None:
        await self._gateway.close()

    def set_endpoints(self, urls: Sequence[str]) -> None:
        """Call it between probes."""
        if list(urls) != self._gateway.endpoints:
            self._gateway.endpoints = list(urls)
            self._endpoints = [_Endpoint(url) for url in urls]

    async def probe_members(self, is_full: bool = True) -> tuple[StoreMemberStatus, ...]:
        """Without `is_full`, a recent probe that found no problem is only confirmed, if that succeeds."""
        is_due = time.monotonic() - self._full_probe_time >= FULL_PROBE_INTERVAL_S
        if is_full or is_due or not await self._confirm_health():
            self._full_probe_time = time.monotonic()
            with MemberComparison(self._gateway, self._job_id, PROBE_TIMEOUT_S) as comparison:
                await asyncio.gather(
                    *(self._probe_endpoint(endpoint, comparison) for endpoint in self._endpoints)
                )
        return self._list_statuses()

    async def probe_links(self) -> tuple[StoreMemberStatus, ...]:
        """Like `probe_members`, but a peer is also unreachable if it sends no data after this call."""

        async def retain_heard_peers(endpoint: _Endpoint) -> None:
            if endpoint.state is StoreMemberState.HEALTHY:
                peer_ids = endpoint.active_peer_ids or set()
                peer_ids &= {member.member_id for member in self._members}
                endpoint.active_peer_ids = await find_heard_peers(
                    self._gateway, endpoint.url, endpoint.version, peer_ids
                )

        statuses = await self.probe_members()
        await asyncio.gather(*map(retain_heard_peers, self._endpoints))
        return tuple(
            replace(
                old, unreachable_members=tuple(sorted({*old.unreachable_members, *new.unreachable_members}))
            )
            for old, new in zip(statuses, self._list_statuses(), strict=True)
        )

    async def _confirm_health(self) -> bool:
        """Return whether all members are still healthy and have no alarm, at one read for each."""
        if any(item.problem or item.alarms or item.unreachable_members for item in self._list_statuses()):
            return False
        with (
            MemberComparison(self._gateway, self._job_id, PROBE_TIMEOUT_S) as comparison,
            contextlib.suppress(StoreUnavailableError, TimeoutError),
        ):
            async with asyncio.timeout(_CONFIRMATION_TIMEOUT_S):
                status = await self._post_request(self._endpoints[0], "maintenance/status", {}, _Status)
                verdicts = [await comparison.verify_member(endpoint.url) for endpoint in self._endpoints]
                await comparison.wait_for_read(self._endpoints[0].url)  # A single member has no comparison.
                return all(verdicts) and not status.errors
        return False

    async def _probe_endpoint(self, endpoint: _Endpoint, comparison: MemberComparison) -> None:
        problem: str | None
        state, problem = StoreMemberState.DOWN, f"{endpoint.url}: timeout"
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                status = await self._post_request(endpoint, "maintenance/status", {}, _Status)
                endpoint.member_id, endpoint.version = status.header.member_id, status.version
                endpoint.alarms = tuple(_ALARM_PATTERN.findall(" ".join(status.errors)))
                state = StoreMemberState.LAGGING
                problem = "it serves no current read" if status.leader else "it has no leader"
                self._members = self._members or await list_members(self._gateway, endpoint.url)
                await comparison.wait_for_read(endpoint.url)
                problem = "no majority confirms its contents"
                if await comparison.verify_member(endpoint.url):
                    state, problem = StoreMemberState.HEALTHY, None
                    self._members = await list_members(self._gateway, endpoint.url)
                    endpoint.active_peer_ids = await self._read_active_peer_ids(endpoint)
                else:
                    state, problem = StoreMemberState.DIVERGED, "its contents differ from the majority's"
        except (StoreUnavailableError, TimeoutError) as error:
            if state is StoreMemberState.DOWN:
                problem, endpoint.alarms = str(error) or problem, ()
        endpoint.state, endpoint.problem = state, problem
        if state is not StoreMemberState.HEALTHY:
            for store in self._stores:
                store.discard_endpoint(endpoint.url)

    async def _read_active_peer_ids(self, endpoint: _Endpoint) -> set[str]:
        metrics = await self._gateway.read_metrics(endpoint.url, PROBE_TIMEOUT_S)
        return {str(int(peer_id, 16)) for peer_id in _ACTIVE_PEER_PATTERN.findall(metrics)}

    def _list_unreachable_members(self, endpoint: _Endpoint) -> tuple[str, ...]:
        if endpoint.active_peer_ids is None or endpoint.state is not StoreMemberState.HEALTHY:
            return ()
        reachable_ids = {endpoint.member_id, *endpoint.active_peer_ids}
        return tuple(sorted(item.get_name() for item in self._members if item.member_id not in reachable_ids))

    async def _post_request(
        self, endpoint: _Endpoint, path: str, request: object, response_type: type[T]
    ) -> T:
        return await self._gateway.post_request(endpoint.url, path, request, response_type, PROBE_TIMEOUT_S)

    def _list_statuses(self) -> tuple[StoreMemberStatus, ...]:
        alarms = {alarm for endpoint in self._endpoints for alarm in endpoint.alarms}
        member_ids = {member.member_id for member in self._members}
        statuses, unmatched = [], list(self._endpoints)
        for member in self._members:
            matches = (e for e in unmatched if e.member_id == member.member_id or e.url in member.client_urls)
            endpoint = next(matches, _Endpoint("", problem="none of store.endpoints answers for it"))
            unmatched = [other for other in unmatched if other is not endpoint]
            if endpoint.member_id not in (None, member.member_id):
                endpoint = _Endpoint("", problem=f"another etcd member answered at {endpoint.url}")
            # The alarm of a removed member still blocks the writes of all.
            own_alarms = {
                name for owner, name in alarms if owner == member.member_id or owner not in member_ids
            }
            statuses.append(
                StoreMemberStatus(
                    member.get_name(),
                    endpoint.state,
                    endpoint.problem,
                    tuple(sorted(own_alarms)),
                    self._list_unreachable_members(endpoint),
                )
            )
        for endpoint in unmatched[: max(0, len(self._endpoints) - len(statuses))]:
            problem = "it is not in etcd's member list" if self._members else endpoint.problem
            alarm_names = tuple(sorted({name for _, name in endpoint.alarms}))
            statuses.append(StoreMemberStatus(endpoint.url, StoreMemberState.DOWN, problem, alarm_names))
        return tuple(sorted(statuses, key=lambda status: status.name))
