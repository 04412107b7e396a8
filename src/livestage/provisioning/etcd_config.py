"""Writes the configuration files of the etcd member on a coordinator's host."""

import contextlib
import json
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec

from livestage.protocol.config_files import replace_file
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import StoreConfig
from livestage.provisioning.credentials import ETCD_CLIENT_PREFIX, ETCD_MEMBER_PREFIX
from livestage.provisioning.fleet_config import FleetCoordinator, join_address
from livestage.storage.files import sync_paths
from livestage.transport.certificates import get_tls_paths
from livestage.transport.sockets import parse_ip_address

ETCD_CONFIG_NAME = "etcd.yaml"
ETCD_NEW_CONFIG_NAME = "etcd-new.yaml"
ETCD_JOIN_CONFIG_NAME = "etcd-join.yaml"
ETCD_REVOCATION_LIST_NAME = "etcd-revoked.crl"


def write_etcd_config(
    directory: Path,
    member: FleetCoordinator,
    members: Sequence[FleetCoordinator],
    cluster_token: str,
    data_directory: str,
) -> StoreConfig:
    """Return the store of the coordinator `member`, with paths that are relative to `directory`.

    An existing file keeps its settings, except the member's name, its addresses, and how it joins a cluster.
    """
    settings = _create_etcd_settings(member, members, cluster_token) | {"data-dir": data_directory}
    join_settings = settings | {"initial-cluster-state": "existing"}
    # A member that restarts with an empty disk can elect a leader that lacks committed writes. etcd reads
    # the `initial-` keys only if it has no data, and then exits, since these name no peer to join.
    own_entry = f"{member.name}={settings['initial-advertise-peer-urls']}"
    # A second voter is needed for every write, so the short run that joins it must not be promoted. A
    # promotion needs an answer at the advertised client URL.
    unreachable_settings = {"listen-client-urls": _format_url("127.0.0.1", 0)} if len(members) == 2 else {}
    for name, contents in (
        (ETCD_NEW_CONFIG_NAME, settings),
        (ETCD_JOIN_CONFIG_NAME, join_settings | unreachable_settings),
        (ETCD_CONFIG_NAME, join_settings | {"initial-cluster": own_entry}),
    ):
        existing = _read_settings(path) if (path := directory / name).exists() else {}
        kept = {key: value for key, value in existing.items() if not _is_membership_key(key)}
        _write_settings(path, contents | kept)
    return create_etcd_store(member, members)


def create_etcd_store(member: FleetCoordinator, members: Sequence[FleetCoordinator]) -> StoreConfig:
    nearest_first = sorted(members, key=lambda other: other is not member)
    endpoints = tuple(other.etcd_client_url for other in nearest_first)
    return StoreConfig(kind="etcd", endpoints=endpoints, tls=get_tls_paths(Path(), ETCD_CLIENT_PREFIX))


def write_etcd_member_list(directory: Path, members: Sequence[FleetCoordinator]) -> None:
    """Set the members in the files that create a member's data, and keep their other keys."""
    for path in (directory / ETCD_NEW_CONFIG_NAME, directory / ETCD_JOIN_CONFIG_NAME):
        _update_settings(path, {"initial-cluster": _format_initial_cluster(members)})


def enable_revocation_list(directory: Path) -> None:
    """Name the list in each configuration file of `directory`. etcd refuses everyone if the list is missing.

    etcd documents only flags for it, but decodes the file into a structure that has these fields.
    """
    keys = {key: {"CRLFile": ETCD_REVOCATION_LIST_NAME} for key in ("ClientTLSInfo", "PeerTLSInfo")}
    for name in (ETCD_NEW_CONFIG_NAME, ETCD_JOIN_CONFIG_NAME, ETCD_CONFIG_NAME):
        if (path := directory / name).exists():
            _update_settings(path, keys)
            sync_paths([path, directory])


def read_data_directory(directory: Path) -> Path:
    """Return that of the member which runs in `directory`."""
    return directory / str(_read_settings(directory / ETCD_CONFIG_NAME).get("data-dir"))


def _update_settings(path: Path, settings: Mapping[str, object]) -> None:
    _write_settings(path, _read_settings(path) | dict(settings))


def _write_settings(path: Path, settings: dict[str, object]) -> None:
    """JSON is a subset of YAML."""
    replace_file(path, (json.dumps(msgspec.to_builtins(settings), indent=2) + "\n").encode())


def _is_membership_key(key: str) -> bool:
    return key == "name" or key.startswith(
        ("initial-", "force-", "listen-client-", "listen-peer-", "advertise-")
    )


def _read_settings(path: Path) -> dict[str, object]:
    content = path.read_bytes()
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):  # PyYAML refuses JSON with tabs.
        return msgspec.json.decode(content, type=dict[str, object])
    try:
        return msgspec.yaml.decode(content, type=dict[str, object])
    except msgspec.DecodeError as error:
        raise InvalidInputError(
            f"{path} is not a YAML mapping. Correct it, and repeat the command: {error}"
        ) from error


def _format_initial_cluster(members: Sequence[FleetCoordinator]) -> str:
    return ",".join(f"{member.name}={member.etcd_peer_url}" for member in members)


def _format_url(host: str, port: int) -> str:
    return f"https://{join_address(host, port)}"


def _create_etcd_settings(
    member: FleetCoordinator, members: Sequence[FleetCoordinator], cluster_token: str
) -> dict[str, object]:
    # etcd binds only IP addresses. For Go, 0.0.0.0 means all interfaces, with IPv4 and IPv6.
    listen_host = parse_ip_address(member.listen_host or member.host) or "0.0.0.0"
    tls = get_tls_paths(Path(), ETCD_MEMBER_PREFIX)
    security = {
        "cert-file": tls.certificate,
        "key-file": tls.key,
        "trusted-ca-file": tls.authority,
        "client-cert-auth": True,
    }
    return {
        "name": member.name,
        "listen-client-urls": _format_url(listen_host, member.etcd_client_port),
        "advertise-client-urls": member.etcd_client_url,
        "listen-peer-urls": _format_url(listen_host, member.etcd_peer_port),
        "initial-advertise-peer-urls": member.etcd_peer_url,
        "initial-cluster": _format_initial_cluster(members),
        "initial-cluster-token": cluster_token,
        "initial-cluster-state": "new",
        "client-transport-security": security,
        "peer-transport-security": security,
        "enable-grpc-gateway": True,
        "pre-vote": True,
        "heartbeat-interval": 50,
        "election-timeout": 500,
        # etcd keeps the entries since its last snapshot in memory, by default 100,000.
        "snapshot-count": 5000,
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "5m",
        "logger": "zap",
        "log-outputs": ["stderr"],
        "log-level": "error",
    }
