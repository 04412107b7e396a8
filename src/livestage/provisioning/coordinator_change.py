"""Gives a running job the coordinators of its fleet file: what `livestage change-coordinators` does.

It keeps no state: each step follows from the job's coordinators and etcd's members, so a repeat continues.
"""

import asyncio
import contextlib
import tempfile
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from livestage.client import Client
from livestage.client.errors import ConflictError, WaitTimeoutError
from livestage.coordinator.stores.base import StoreUnavailableError
from livestage.protocol.config_files import load_config, load_manifest
from livestage.protocol.coordinator_set import CoordinatorChangeProgress, CoordinatorChangeRequest
from livestage.protocol.errors import InvalidInputError
from livestage.provisioning.credentials import AUTHORITY_DIRECTORY, ETCD_AUTHORITY_DIRECTORY, list_credentials
from livestage.provisioning.etcd_membership import EtcdMembership
from livestage.provisioning.etcd_revocations import (
    describe_etcd_revocation,
    list_etcd_key_owners,
    record_etcd_keys,
    revoke_etcd_keys,
    revoke_moved_etcd_keys,
    write_etcd_revocation_list,
)
from livestage.provisioning.fleet import FLEET_NAME, MANIFEST_NAME, load_applied_fleet, write_coordinator_list
from livestage.provisioning.fleet_config import FleetConfig
from livestage.provisioning.obsolete_keys import (
    copy_obsolete_keys,
    send_obsolete_keys,
    withdraw_moved_keys,
)
from livestage.storage.files import lock_directory
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.identity import CertificateRole

T = TypeVar("T")

POLL_INTERVAL_S = 0.2
REFUSAL_TIMEOUT_S = 5.0
"""A refusal is final once it has lasted this long, since one late heartbeat can cause it."""


class CoordinatorChange:
    def __init__(self, directory: Path, timeout_s: float, report: Callable[[str], None]) -> None:
        """`report` receives each step, and what the change waits for."""
        self.fleet = load_config(directory / FLEET_NAME, FleetConfig)
        if self.fleet.coordinators != load_applied_fleet(directory).coordinators:
            raise InvalidInputError(
                f"{directory / FLEET_NAME}: coordinators was edited: run `livestage init --update` first"
            )
        self._directory = directory
        self._job_id = load_manifest(directory / MANIFEST_NAME).job_id
        self._timeout_s = timeout_s
        self._deadline = time.monotonic() + timeout_s
        self._report = report
        self._last_message = ""

    def apply_fleet_file(self, client: Client) -> None:
        if (job_id := client.get_manifest().job_id) != self._job_id:
            raise InvalidInputError(
                f"the client's job_id is {job_id!r}, but {self._directory} has {self._job_id!r}"
            )
        request = CoordinatorChangeRequest(tuple(host.get_endpoint() for host in self.fleet.coordinators))

        async def change_with_etcd(etcd: EtcdMembership) -> None:
            # Coordinators stop using an etcd member before its removal, and start after its promotion.
            remaining_urls = await self._retry_etcd_call(etcd.check_removal)
            self._change_set(client, replace(request, store_endpoints=remaining_urls, is_removal_only=True))
            await self._change_etcd_members(etcd)
            urls = tuple(host.etcd_client_url for host in self.fleet.coordinators)
            self._change_set(client, replace(request, store_endpoints=urls))

        with lock_directory(self._directory / AUTHORITY_DIRECTORY):  # Excludes a renewal and another change.
            if self.fleet.has_own_etcd:
                asyncio.run(self._run_with_etcd(change_with_etcd))
            else:
                self._change_set(client, request)
            write_coordinator_list(self._directory, self.fleet)
            for message in revoke_removed_coordinators(self._directory, self.fleet):
                self._report(message)
            for message in send_obsolete_keys(self._directory, self.fleet):
                self._report(message)

    def replace_etcd_member(self, name: str) -> None:
        """This needs no leader, since etcd's CORRUPT alarm prevents an election."""
        if not (self.fleet.has_own_etcd and any(host.name == name for host in self.fleet.coordinators)):
            raise InvalidInputError(
                f"name = {name!r}: {self._directory / FLEET_NAME} has no such etcd member"
            )

        async def replace_member(etcd: EtcdMembership) -> None:
            if await self._retry_etcd_call(partial(etcd.select_replaced_member, name)):
                self._report(f"The etcd member {name} is healthy. To replace it, stop it first.")
            else:
                await self._change_etcd_members(etcd)

        with lock_directory(self._directory / AUTHORITY_DIRECTORY):
            asyncio.run(self._run_with_etcd(replace_member))

    async def _run_with_etcd(self, function: Callable[[EtcdMembership], Awaitable[None]]) -> None:
        authority = CertificateAuthority.load(self._directory / ETCD_AUTHORITY_DIRECTORY)
        async with contextlib.AsyncExitStack() as stack:
            key_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=self._directory)))
            tls = authority.issue_certificate("operator", CertificateRole.STORE_CLIENT, key_directory)
            etcd = EtcdMembership(self.fleet.coordinators, tls, self._job_id)
            stack.push_async_callback(etcd.close)
            await function(etcd)

    def _change_set(self, client: Client, request: CoordinatorChangeRequest) -> None:
        while not (progress := _request_step(client, request)).is_complete:
            request = replace(request, version=progress.version)
            self._report_progress(progress.waiting_for and f"Waiting: coordinator {progress.waiting_for}.")
            time.sleep(POLL_INTERVAL_S)

    async def _change_etcd_members(self, etcd: EtcdMembership) -> None:
        while (message := await self._retry_etcd_call(etcd.advance_change)) is not None:
            self._report_progress(message)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _retry_etcd_call(self, call: Callable[[], Awaitable[T]]) -> T:
        while True:
            try:
                return await call()
            except StoreUnavailableError as error:
                self._report_progress(f"Waiting for etcd: {error}.")
            await asyncio.sleep(POLL_INTERVAL_S)

    def _report_progress(self, message: str | None) -> None:
        """Also raise once the timeout has passed."""
        if message and message != self._last_message:
            self._last_message = message
            self._report(message)
        if time.monotonic() > self._deadline:
            raise WaitTimeoutError(
                f"the change is incomplete after timeout_s={self._timeout_s:g}. Repeat the command"
            )


def revoke_removed_coordinators(directory: Path, fleet: FleetConfig) -> list[str]:
    """Return what remains for the operator. A member needs its keys until etcd has removed it."""
    names = [host.name for host in fleet.coordinators]
    withdraw_moved_keys(directory, fleet.coordinators)
    copy_obsolete_keys(directory, [directory / "nodes" / name for name in names])
    record_etcd_keys(directory, list_credentials(directory, fleet))
    removed_names = list_etcd_key_owners(directory).difference(names)
    revoke_etcd_keys(directory, removed_names)
    moved_names = revoke_moved_etcd_keys(directory, fleet.coordinators)
    write_etcd_revocation_list(directory, names)
    return describe_etcd_revocation(directory, removed_names | moved_names)


def _request_step(client: Client, request: CoordinatorChangeRequest) -> CoordinatorChangeProgress:
    deadline = time.monotonic() + REFUSAL_TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(ConflictError):
            return client.request_coordinator_change(request)
        time.sleep(POLL_INTERVAL_S)
    return client.request_coordinator_change(request)
