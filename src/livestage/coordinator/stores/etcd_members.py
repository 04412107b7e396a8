"""Probes every etcd member, since a transaction shows only that some majority works.

A member is healthy if it serves a linearizable read, for which it must reach a leader and have applied
all committed entries. Only the configured endpoints are contacted.
"""

import asyncio
import re
from dataclasses import dataclass

from msgspec import Struct, field

from livestage.coordinator.stores.base import StoreUnavailableError
from livestage.coordinator.stores.etcd_gateway import EtcdGateway
from livestage.protocol.nodes import StoreConfig
from livestage.protocol.status import StoreMemberState, StoreMemberStatus

PROBE_TIMEOUT_S = 2.0
"""Longer than an election inside etcd."""
_ALARM_PATTERN = re.compile(r"memberID:(\d+) alarm:(\w+)")


class _Header(Struct):
    member_id: str


class _Status(Struct):
    header: _Header
    leader: str | None = None
    errors: list[str] = []
    """With the alarms of all members."""


class _Member(Struct):
    member_id: str = field(name="ID")
    name: str = ""
    """Empty until a new member has started."""
    peer_urls: list[str] = field(name="peerURLs", default_factory=list)
    client_urls: list[str] = field(name="clientURLs", default_factory=list)


class _MemberList(Struct):
    members: list[_Member]


@dataclass
class _Endpoint:
    url: str
    member_id: str | None = None
    state: StoreMemberState = StoreMemberState.DOWN
    problem: str | None = "no answer yet"
    alarms: tuple[tuple[str, str], ...] = ()


class EtcdMemberProber:
    def __init__(self, config: StoreConfig) -> None:
        self._gateway = EtcdGateway(config)
        self._endpoints = [_Endpoint(url) for url in self._gateway.endpoints]
        self._members: list[_Member] = []

    async def close(self) -> None:
        await self._gateway.close()

    async def probe_members(self) -> tuple[StoreMemberStatus, ...]:
        await asyncio.gather(*map(self._probe_endpoint, self._endpoints))
        return self._list_statuses()

    async def _probe_endpoint(self, endpoint: _Endpoint) -> None:
        post_request, url = self._gateway.post_request, endpoint.url
        state, alarms = StoreMemberState.DOWN, []
        problem: str | None = None
        try:
            status = await post_request(url, "maintenance/status", {}, _Status, PROBE_TIMEOUT_S)
            endpoint.member_id = status.header.member_id
            alarms = _ALARM_PATTERN.findall(" ".join(status.errors))
            state = StoreMemberState.LAGGING
            problem = "it serves no current read" if status.leader else "it has no leader"
            if status.leader:
                await post_request(url, "kv/range", {"key": b"\0"}, dict, PROBE_TIMEOUT_S)
                state, problem = StoreMemberState.HEALTHY, None
            if state is StoreMemberState.HEALTHY or not self._members:
                response = await post_request(url, "cluster/member/list", {}, _MemberList, PROBE_TIMEOUT_S)
                self._members = response.members
        except StoreUnavailableError as error:
            if state is StoreMemberState.DOWN:
                problem = str(error)
        endpoint.state, endpoint.problem, endpoint.alarms = state, problem, tuple(alarms)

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
            name = member.name or ",".join(member.peer_urls)
            statuses.append(
                StoreMemberStatus(name, endpoint.state, endpoint.problem, tuple(sorted(own_alarms)))
            )
        for endpoint in unmatched[: max(0, len(self._endpoints) - len(statuses))]:
            problem = "it is not in etcd's member list" if self._members else endpoint.problem
            statuses.append(StoreMemberStatus(endpoint.url, StoreMemberState.DOWN, problem))
        return tuple(sorted(statuses, key=lambda status: status.name))
