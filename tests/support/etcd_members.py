"""Inspects running etcd members."""

import asyncio
import contextlib
import json
from pathlib import Path

from livestage.coordinator.stores.base import StoreUnavailableError
from livestage.provisioning.credentials import ETCD_CLIENT_PREFIX, ETCD_MEMBER_PREFIX
from livestage.provisioning.etcd_config import ETCD_CONFIG_NAME
from livestage.provisioning.fleet import load_applied_fleet
from livestage.provisioning.fleet_config import FleetCoordinator
from livestage.provisioning.probe import probe_server
from livestage.transport.certificates import get_tls_paths
from livestage.transport.identity import CertificateRole, create_client_context


def list_accepted_keys(fleet_directory: Path, member_name: str, key_directory: Path) -> list[tuple[str, int]]:
    """Return the file prefix and the port of each connection that the etcd member accepts."""
    host = next(item for item in load_applied_fleet(fleet_directory).coordinators if item.name == member_name)

    def is_accepted(prefix: str, port: int) -> bool:
        context = create_client_context(get_tls_paths(key_directory, prefix))
        context.check_hostname = False
        return probe_server((host.host, port), CertificateRole.STORE_SERVER, context) is not None

    connections = [
        (ETCD_CLIENT_PREFIX, host.etcd_client_port),
        (ETCD_MEMBER_PREFIX, host.etcd_client_port),
        (ETCD_MEMBER_PREFIX, host.etcd_peer_port),
    ]
    return [item for item in connections if is_accepted(*item)]


def read_host(member):
    settings = json.loads((member.directory / ETCD_CONFIG_NAME).read_text())
    client_port, peer_port = (
        int(settings[f"listen-{kind}-urls"].split(":")[-1]) for kind in ("client", "peer")
    )
    return FleetCoordinator(
        name=settings["name"], host="127.0.0.1", etcd_client_port=client_port, etcd_peer_port=peer_port
    )


async def repeat_until(call, predicate=lambda result: True):
    async with asyncio.timeout(90):
        while True:
            with contextlib.suppress(StoreUnavailableError, OSError):
                if predicate(result := await call()):
                    return result
            await asyncio.sleep(0.1)
