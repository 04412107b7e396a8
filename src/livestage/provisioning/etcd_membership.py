"""Makes etcd's members those of the fleet file, through its cluster API. A new member is first a learner.

etcd refuses a change until its members have been connected for 5 s, and a promotion until the learner has
caught up. Each attempt therefore starts from the current member list, and may be repeated.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from typing import Any

from msgspec.structs import replace

from livestage.coordinator.health import get_majority
from livestage.coordinator.stop_safety import check_store_links
from livestage.coordinator.stores.base import StoreUnavailableError
from livestage.coordinator.stores.etcd_comparison import PROBE_TIMEOUT_S
from livestage.coordinator.stores.etcd_gateway import EtcdGateway
from livestage.coordinator.stores.etcd_members import EtcdMember, EtcdMemberProber, list_members
from livestage.protocol.errors import LivestageError
from livestage.protocol.nodes import StoreConfig, TlsConfig
from livestage.protocol.status import StoreMemberState, StoreMemberStatus
from livestage.provisioning.etcd_config import ETCD_CONFIG_NAME, ETCD_JOIN_CONFIG_NAME
from livestage.provisioning.fleet_config import FleetCoordinator


def _is_member_of(member: EtcdMember, host: FleetCoordinator) -> bool:
    """A member has no client URL until it has started."""
    return member.peer_urls == [host.etcd_peer_url] and member.client_urls in ([], [host.etcd_client_url])


class EtcdMembership:
    """Methods raise `StoreUnavailableError` if etcd does not answer, or refuses a change for now."""

    def __init__(self, hosts: Sequence[FleetCoordinator], tls: TlsConfig, job_id: str) -> None:
        self._hosts = hosts
        self._job_id = job_id
        self._config = StoreConfig(kind="etcd", endpoints=tuple(h.etcd_client_url for h in hosts), tls=tls)
        self._gateway = EtcdGateway(self._config)
        self._endpoint = ""
        self._members: list[EtcdMember] = []
        self._replaced_ids: set[str] = set()

    async def close(self) -> None:
        await self._gateway.close()

    async def select_replaced_member(self, name: str) -> bool:
        """Return whether the member `name` is healthy. Otherwise treat it as obsolete.

        A learner that answers or has never started is kept, so that an interrupted replacement continues.
        """
        await self._read_members()
        status = (await self._probe_voters()).get(name)
        if status and status.state is StoreMemberState.HEALTHY and "CORRUPT" not in status.alarms:
            return True
        self._replaced_ids = {
            item.member_id
            for item in self._members
            if item.name == name and not (item.is_learner and await self._is_answering(item))
        }
        return False

    async def check_removal(self) -> tuple[str, ...]:
        """Raise unless the remaining voters have a healthy majority. Return their client URLs."""
        await self._read_members()
        await self._find_healthy_successors()
        voters = self._list_voters()
        return tuple(h.etcd_client_url for h in self._hosts if any(_is_member_of(v, h) for v in voters))

    async def advance_change(self) -> str | None:
        """Make the next change. Return what remains to be done, or `None` once every host has a voter."""
        await self._read_members()
        for member in filter(self._is_obsolete, self._members):
            await self._remove_member(member)
            return f"Removed the etcd member {member.get_name()}."
        for host in self._hosts:
            matches = [member for member in self._members if _is_member_of(member, host)]
            if not matches:
                await self._post("cluster/member/add", {"peerURLs": [host.etcd_peer_url], "isLearner": True})
                return f"Added {host.name} to etcd as a learner."
            if matches[0].is_learner and not matches[0].name:
                return (
                    f"On {host.name}, with an empty etcd data directory, run `timeout 5 etcd --config-file "
                    f"{ETCD_JOIN_CONFIG_NAME}`, and then start etcd with {ETCD_CONFIG_NAME}."
                )
            if matches[0].is_learner:
                # etcd would also promote a learner that caught up and then stopped.
                if not await self._is_answering(matches[0]):
                    return f"On {host.name}, start etcd with {ETCD_CONFIG_NAME}."
                await self._post("cluster/member/promote", {"ID": matches[0].member_id})
                return f"The etcd member {host.name} votes."
        return None

    def _is_obsolete(self, member: EtcdMember) -> bool:
        is_listed = any(_is_member_of(member, host) for host in self._hosts)
        return not is_listed or member.member_id in self._replaced_ids

    async def _is_answering(self, member: EtcdMember) -> bool:
        for url in member.client_urls[:1]:
            with contextlib.suppress(StoreUnavailableError):
                await self._post("maintenance/status", {}, url)
                return True
        return False

    def _list_voters(self) -> list[EtcdMember]:
        return [member for member in self._members if not member.is_learner]

    async def _remove_member(self, member: EtcdMember) -> None:
        if successors := await self._find_healthy_successors():
            self._endpoint = successors[0].client_urls[0]
            if (await self._post("maintenance/status", {})).get("leader") == member.member_id:
                request = {"targetID": successors[0].member_id}
                with contextlib.suppress(StoreUnavailableError):  # The transfer only saves an election.
                    await self._post("maintenance/transfer-leadership", request, member.client_urls[0])
        await self._post("cluster/member/remove", {"ID": member.member_id})

    async def _find_healthy_successors(self) -> list[EtcdMember]:
        """Return the healthy voters that remain, if any voter is obsolete."""
        voters = self._list_voters()
        remaining = [member for member in voters if not self._is_obsolete(member)]
        if len(remaining) == len(voters):
            return []
        if len(remaining) < len(voters) - 1:
            names = [member.get_name() for member in voters if member not in remaining]
            raise LivestageError(f"the etcd members {names} would be removed: change one at a time")
        statuses = await self._probe_voters()
        problems = {
            name: statuses[name].problem if name in statuses else "no answer"
            for name in map(EtcdMember.get_name, remaining)
        }
        healthy = [member for member in remaining if problems[member.get_name()] is None]
        if len(healthy) < get_majority(len(remaining)):
            reasons = "; ".join(f"{name}: {problem}" for name, problem in problems.items() if problem)
            raise LivestageError(f"no healthy majority of etcd members would remain: {reasons}")
        healthy_statuses = [statuses[member.get_name()] for member in healthy]
        if reason := next(check_store_links(healthy_statuses, get_majority(len(remaining))), None):
            raise LivestageError(reason)
        return healthy

    async def _probe_voters(self) -> dict[str, StoreMemberStatus]:
        endpoints = tuple(url for member in self._list_voters() for url in member.client_urls[:1])
        prober = EtcdMemberProber(replace(self._config, endpoints=endpoints), self._job_id)
        try:
            return {status.name: status for status in await prober.probe_links()}
        finally:
            await prober.close()

    async def _read_members(self) -> None:
        """etcd 3.4 lists members from local state, which is current only after a linearizable read."""

        async def read_from(endpoint: str) -> tuple[str, list[EtcdMember]]:
            await self._post("kv/range", {"key": b"\0"}, endpoint)
            return endpoint, await list_members(self._gateway, endpoint)

        results = await asyncio.gather(*map(read_from, self._gateway.endpoints), return_exceptions=True)
        for result in results:
            if isinstance(result, tuple):
                self._endpoint, self._members = result
                return
        raise StoreUnavailableError("; ".join(map(str, results)))

    async def _post(self, path: str, request: object, endpoint: str | None = None) -> dict[str, Any]:
        return await self._gateway.post_request(
            endpoint or self._endpoint, path, request, dict[str, Any], PROBE_TIMEOUT_S
        )
