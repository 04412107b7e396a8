"""Keeps the API's knowledge of revoked certificates current, and has the leader store obsolete keys."""

import asyncio
import contextlib
import math
from collections.abc import Iterable
from functools import partial
from pathlib import Path

from aiohttp import web

from livestage.coordinator.api.http import await_callback, create_json_response, parse_json_body
from livestage.coordinator.consensus.election import STORE_TIMEOUT_S
from livestage.coordinator.errors import NotLeaderError
from livestage.coordinator.leader.term import Leader
from livestage.coordinator.machine import Coordinator
from livestage.protocol import api
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.nodes import split_address
from livestage.protocol.revocations import (
    OBSOLETE_KEYS_FILE,
    REVOCATION_LEASE_S,
    ObsoleteKeys,
    get_revoked_name,
)
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transport.identity import CertifiedKey, create_client_context


def has_current_revocations(coordinator: Coordinator) -> bool:
    """Return whether the coordinator hears nodes that would reveal a transaction that its copy lacks."""
    node = coordinator.node
    if node is None or node.witnesses.find_blocking_witness() is not None:
        return False
    return node.election.has_recent_leader() or node.peers.has_majority()


class RevocationWatcher:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._path = Path(coordinator.context.config.tls.certificate).parent / OBSOLETE_KEYS_FILE
        self._file_version: tuple[int, int, int] | None = None
        self._keys = ObsoleteKeys()
        self._confirmed_time = self._resume_time = -math.inf
        self._paused_s = self._get_paused_duration()

    def list_routes(self) -> list[web.RouteDef]:
        return [web.post("/v1/obsolete-keys", self._store_keys)]

    def list_added_names(self) -> set[str]:
        """Return those to which the file beside the certificate gives a valid key."""
        return set(map(get_revoked_name, self._select_valid_keys(self._keys.added)))

    def list_entries(self) -> tuple[str, ...]:
        self._reload_file()
        node = self._coordinator.node
        return (
            *(node.revocations.enforced.entries if node else ()),
            *self._keys.replaced,
            *self._keys.removed,
        )

    def renew_lease(self) -> bool:
        """Return whether the list was current within the last `REVOCATION_LEASE_S`."""
        now_time = self._coordinator.context.environment.get_time()
        previous_paused_s, self._paused_s = self._paused_s, self._get_paused_duration()
        if self._paused_s > previous_paused_s + TIMEOUTS.silence_s:
            self._resume_time = now_time
        # The peers' timeouts exclude a pause, so they can count heartbeats from before it.
        is_evidence_new = self._coordinator.is_leader or now_time > self._resume_time + STORE_TIMEOUT_S
        if is_evidence_new and has_current_revocations(self._coordinator):
            self._confirmed_time = now_time
        return now_time - self._confirmed_time < REVOCATION_LEASE_S

    async def watch_revocations(self) -> None:
        while True:
            await asyncio.sleep(TIMEOUTS.retry_s)
            self.renew_lease()
            self._reload_file()
            removed = self._list_removed_keys()
            self._coordinator.context.removed_names = frozenset(map(get_revoked_name, removed))
            if self._coordinator.is_leader and (key_ids := self._list_due_keys()):
                self._coordinator.revoke_names(key_ids, lambda _: None)  # The next iteration repeats it.

    async def repeat_key_probes(self) -> None:
        """Revoke the replaced key of a node in service once that node presents another."""
        while True:
            await asyncio.sleep(TIMEOUTS.demotion_s)
            if self._coordinator.is_leader:
                key_ids = self._list_replaced_keys()
                results = await asyncio.gather(*map(self._presents_other_key, key_ids))
                if unused := [key_id for key_id, result in zip(key_ids, results, strict=True) if result]:
                    self._coordinator.revoke_names(unused, lambda _: None)

    async def _store_keys(self, request: web.Request) -> web.Response:
        """Answer once every node refuses the keys on which the job does not depend."""
        body, coordinator = await parse_json_body(request, api.ObsoleteKeysRequest), self._coordinator
        revoked = set(self._get_leader().state.settings.revoked)
        replaced = [*body.replaced, *self._list_superseded_keys(body.added)]
        unrevoked = tuple(key_id for key_id in replaced if key_id not in revoked)
        await await_callback(partial(coordinator.store_obsolete_keys, unrevoked, body.removed))
        due, revoked = set(self._list_due_keys()), set(self._get_leader().state.settings.revoked)
        # Only a request ends the key of a silent node: later, a link drop would lock out one that is needed.
        due.update(key for key in self._list_replaced_keys() if not self._is_live(get_revoked_name(key)))
        # A repeated request must also wait for the nodes.
        if key_ids := sorted(due | revoked.intersection((*replaced, *body.removed))):
            await await_callback(partial(coordinator.revoke_names, key_ids))
        valid_replaced, valid_removed = (
            tuple(sorted({get_revoked_name(key_id) for key_id in {*keys}.difference(key_ids)}))
            for keys in (replaced, body.removed)
        )
        return create_json_response(api.ObsoleteKeysResponse(valid_replaced, valid_removed))

    async def _presents_other_key(self, key_id: str) -> bool:
        name, tls = get_revoked_name(key_id), self._coordinator.context.config.tls
        with contextlib.suppress(OSError, LivestageError):
            if (address := self._find_address(name)) is not None:
                context = create_client_context(tls, checks_validity_period=False)
                context.check_hostname = False
                async with asyncio.timeout(TIMEOUTS.demotion_s):
                    _, writer = await asyncio.open_connection(*split_address(address), ssl=context)
                certificate = writer.get_extra_info("peercert")
                writer.transport.abort()
                key = CertifiedKey.from_certificate(certificate or {})
                return key.name == name and not key.is_revoked([key_id])
        return False

    def _get_leader(self) -> Leader:
        if (leader := self._coordinator.get_node().leader) is None:
            raise NotLeaderError(self._coordinator.get_leader())
        return leader

    def _find_address(self, name: str) -> str | None:
        """Return `None` unless `name` is a coordinator, or a member of a stage."""
        if (endpoint := self._coordinator.coordinator_set.find_endpoint(name)) is not None:
            return endpoint.address
        worker = self._get_leader().fleet.workers.get(name)
        return worker.member.address if worker and worker.member.stage is not None else None

    def _is_live(self, name: str) -> bool:
        coordinator = self._coordinator
        if coordinator.coordinator_set.find_endpoint(name) is not None:
            return name in (coordinator.context.name, *coordinator.get_node().peers.get_live_peers())
        worker = self._get_leader().fleet.workers.get(name)
        return worker is not None and worker.is_live

    def _get_paused_duration(self) -> float:
        context = self._coordinator.context
        return context.environment.get_time() - context.get_time()

    def _list_removed_keys(self) -> tuple[str, ...]:
        node = self._coordinator.node
        stored = node.leader.state.settings.removed_keys if node and node.leader else ()
        return (*self._keys.removed, *stored)

    def _select_valid_keys(self, key_ids: Iterable[str]) -> set[str]:
        return set(key_ids).difference(self.list_entries(), self._list_removed_keys())

    def _list_superseded_keys(self, added_keys: Iterable[str]) -> list[str]:
        """Return the joined keys of names that have a valid key of the fleet file.

        A name can join only after the removal of that key, so an outdated file supersedes no later join.
        """
        joined_keys = self._get_leader().state.settings.joined_keys
        candidates = [key_id for key_id in added_keys if get_revoked_name(key_id) in joined_keys]
        valid_keys = self._select_valid_keys(candidates) if candidates else set()
        return sorted({joined_keys[get_revoked_name(key_id)] for key_id in valid_keys} - valid_keys)

    def _list_replaced_keys(self) -> list[str]:
        """Return those that are not revoked yet, and wait for their nodes to stop using them."""
        settings = self._get_leader().state.settings
        key_ids = {*settings.replaced_keys, *self._list_superseded_keys(self._keys.added)}
        return sorted(key_ids.difference(settings.revoked))

    def _list_due_keys(self) -> list[str]:
        stored = set(self._coordinator.get_node().revocations.enforced.entries)
        unused = [key for key in self._list_replaced_keys() if not self._find_address(get_revoked_name(key))]
        removed = [key_id for key_id in self._list_removed_keys() if key_id not in stored]
        if removed:
            state = self._get_leader().state
            members = (worker.member for worker in self._get_leader().fleet.workers.values())
            active_names = {member.name for member in members if member.stage is not None}
            active_names -= state.settings.joined_keys.keys()  # Those members have other keys.
            active_names.update(endpoint.name for endpoint in self._coordinator.coordinator_set.endpoints)
            removed = [key_id for key_id in removed if get_revoked_name(key_id) not in active_names]
        return [*(key_id for key_id in self._keys.replaced if key_id not in stored), *unused, *removed]

    def _reload_file(self) -> None:
        try:
            result = self._path.stat()
        except OSError:
            return
        if (version := (result.st_ino, result.st_size, result.st_ctime_ns)) != self._file_version:
            self._file_version = version
            try:
                self._keys = load_config(self._path, ObsoleteKeys)
            except InvalidInputError as error:
                self._coordinator.context.report_incident("certificates_invalid", str(error))
