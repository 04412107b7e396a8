"""Real etcd members on loopback, with the configuration that `livestage init` writes."""

import contextlib
import json
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

from livestage.protocol.errors import LivestageError
from livestage.protocol.nodes import StoreConfig, TlsConfig
from livestage.provisioning.credentials import list_etcd_credentials
from livestage.provisioning.etcd_config import ETCD_CONFIG_NAME, ETCD_NEW_CONFIG_NAME, write_etcd_config
from livestage.provisioning.fleet_config import FleetCoordinator
from livestage.testbed.ports import reserve_port
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.identity import CertificateRole, create_client_context

START_TIMEOUT_S = 30.0
_REQUEST_TIMEOUT_S = 1.0
_POLL_INTERVAL_S = 0.05


@dataclass(frozen=True)
class EtcdMember:
    client_url: str
    directory: Path


def find_etcd() -> str:
    """Return the path of the `etcd` program."""
    if (program := shutil.which("etcd")) is None:
        raise LivestageError("etcd is not on PATH: install it (Debian: etcd-server), or use the sqlite store")
    return program


def query_member(client_url: str, tls: TlsConfig, path: str, request: object) -> Any:
    """POST `request` to the JSON gateway and return the response, or raise `OSError`."""
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=create_client_context(tls))
    )
    with opener.open(f"{client_url}/v3/{path}", json.dumps(request).encode(), _REQUEST_TIMEOUT_S) as response:
        return json.load(response)


def wait_until_ready(client_urls: Sequence[str], tls: TlsConfig, timeout_s: float = START_TIMEOUT_S) -> None:
    """Block until every member answers a linearizable read."""
    deadline = time.monotonic() + timeout_s
    for client_url in client_urls:
        while True:
            try:
                query_member(client_url, tls, "kv/range", {"key": "AA=="})
                break
            except OSError as error:
                if time.monotonic() > deadline:
                    raise LivestageError(f"{client_url} is not ready after {timeout_s} s: {error}") from None
                time.sleep(_POLL_INTERVAL_S)


class LocalEtcd:
    """Members on loopback, with their own authority. As a context manager it starts and stops them."""

    def __init__(self, directory: Path, member_count: int = 3) -> None:
        self.authority = CertificateAuthority.create(directory / "authority")
        self.client_tls = self.authority.issue_certificate(
            "client", CertificateRole.STORE_CLIENT, directory / "client"
        )
        hosts = [
            FleetCoordinator(
                name=f"etcd-{index}",
                host="127.0.0.1",
                etcd_client_port=reserve_port(),
                etcd_peer_port=reserve_port(),
            )
            for index in range(member_count)
        ]
        self.members: list[EtcdMember] = []
        for host in hosts:
            for credential in list_etcd_credentials(directory / host.name, host):
                credential.issue_certificate(self.authority)
            store = write_etcd_config(directory / host.name, host, hosts, "local", "data")
            self.members.append(EtcdMember(store.endpoints[0], directory / host.name))
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.store_config = StoreConfig(
            kind="etcd", endpoints=tuple(member.client_url for member in self.members), tls=self.client_tls
        )

    def __enter__(self) -> Self:
        try:
            for index in range(len(self.members)):
                self.start_member(index, ETCD_NEW_CONFIG_NAME)
            wait_until_ready(self.store_config.endpoints, self.client_tls)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        for index in list(self.processes):
            self.kill_member(index)

    def start_member(self, index: int, config_name: str = ETCD_CONFIG_NAME) -> None:
        member = self.members[index]
        with (member.directory / "etcd.log").open("ab") as log_file:
            self.processes[index] = subprocess.Popen(
                [find_etcd(), "--config-file", config_name],
                cwd=member.directory,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )

    def kill_member(self, index: int) -> None:
        process = self.processes.pop(index)
        process.kill()
        process.wait()

    def find_leader(self) -> int | None:
        """Return the index of the member that reports itself as etcd's leader."""
        for index in self.processes:
            with contextlib.suppress(OSError):
                status = query_member(
                    self.members[index].client_url, self.client_tls, "maintenance/status", {}
                )
                if status.get("leader") == status["header"]["member_id"]:
                    return index
        return None
