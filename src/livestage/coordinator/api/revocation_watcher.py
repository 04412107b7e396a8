"""Keeps the API's knowledge of revoked certificates current, and has the leader store obsolete keys."""

import asyncio
import contextlib
import math
from collections.abc import Callable
from functools import partial
from pathlib import Path

from livestage.coordinator.api.http import await_callback
from livestage.coordinator.machine import Coordinator
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError, LivestageError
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
    if node.election.has_recent_leader() or node.peers.has_majority():
        return True
    members = {member.name for member in node.copy.get_state().members if member.stage is not None}
    return 2 * len(members.intersection(node.peers.list_workers())) > len(members)


class RevocationWatcher:
    def __init__(self, coordinator: Coordinator, is_stored: Callable[[str], bool]) -> None:
        self._coordinator = coordinator
        self._is_stored = is_stored
        self._path = Path(coordinator.context.config.tls.certificate).parent / OBSOLETE_KEYS_FILE
        self._file_version: tuple[int, int, int] | None = None
        self._keys = ObsoleteKeys()
        self._confirmed_time = -math.inf

    def is_revoked(self, entry: str) -> bool:
        self._reload_file()
        return self._is_stored(entry) or entry in self._keys.replaced or entry in self._keys.removed

    def renew_lease(self) -> bool:
        """Return whether the list was current within the last `REVOCATION_LEASE_S`."""
        now_time = self._coordinator.context.environment.get_time()
        if has_current_revocations(self._coordinator):
            self._confirmed_time = now_time
        return now_time - self._confirmed_time < REVOCATION_LEASE_S

    async def watch_revocations(self) -> None:
        while True:
            await asyncio.sleep(TIMEOUTS.retry_s)
            self.renew_lease()
            self._reload_file()
            if self._coordinator.is_leader and (key_ids := self._list_unstored_keys()):
                with contextlib.suppress(LivestageError):  # The next iteration repeats it.
                    await await_callback(partial(self._coordinator.revoke_names, key_ids))

    def _list_unstored_keys(self) -> list[str]:
        removed = [key_id for key_id in self._keys.removed if not self._is_stored(key_id)]
        if removed:
            members = self._coordinator.get_node().copy.get_state().members
            active_names = {member.name for member in members if member.stage is not None}
            active_names.update(endpoint.name for endpoint in self._coordinator.coordinator_set.endpoints)
            removed = [key_id for key_id in removed if get_revoked_name(key_id) not in active_names]
        return [*(key_id for key_id in self._keys.replaced if not self._is_stored(key_id)), *removed]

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
