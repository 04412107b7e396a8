"""Keeps the API's knowledge of revoked certificates current, and has the leader store obsolete keys."""

import asyncio
import math
from pathlib import Path

from livestage.coordinator.consensus.election import STORE_TIMEOUT_S
from livestage.coordinator.machine import Coordinator
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.revocations import (
    OBSOLETE_KEYS_FILE,
    REVOCATION_LEASE_S,
    ObsoleteKeys,
    get_revoked_name,
)
from livestage.protocol.timeouts import TIMEOUTS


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
            if self._coordinator.is_leader and (key_ids := self._list_unstored_keys()):
                self._coordinator.revoke_names(key_ids, lambda _: None)  # The next iteration repeats it.

    def _get_paused_duration(self) -> float:
        context = self._coordinator.context
        return context.environment.get_time() - context.get_time()

    def _list_unstored_keys(self) -> list[str]:
        stored = set(self._coordinator.get_node().revocations.enforced.entries)
        removed = [key_id for key_id in self._keys.removed if key_id not in stored]
        if removed:
            state = self._coordinator.get_node().copy.get_state()
            active_names = {member.name for member in state.members if member.stage is not None}
            active_names -= state.settings.joined_keys.keys()  # Those members have other keys.
            active_names.update(endpoint.name for endpoint in self._coordinator.coordinator_set.endpoints)
            removed = [key_id for key_id in removed if get_revoked_name(key_id) not in active_names]
        return [*(key_id for key_id in self._keys.replaced if key_id not in stored), *removed]

    def _reload_file(self) -> None:
        try:
            result = self._path.stat()
        except OSError:
            return
        if (version := (result.st_ino, result.st_size, result.st_ctime_ns)) != self._file_version:
            self._file_version = version
            try:
                self._keys = load_config(self._path, ObsoleteKeys)
                self._coordinator.context.removed_names = frozenset(map(get_revoked_name, self._keys.removed))
            except InvalidInputError as error:
                self._coordinator.context.report_incident("certificates_invalid", str(error))
