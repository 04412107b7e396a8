"""Writes a fleet's certificates and configuration: what `livestage init` does.

authority/, etcd-authority/   the signing keys, which go on no node
manifest.json, fleet.toml     the job, and the machines as last written
operator/client.toml          for the `livestage` commands and `Client`
nodes/<name>/                 all that one node needs, with relative paths
"""

import functools
import shutil
import tomllib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from livestage.protocol.config_files import load_config, load_manifest, save_config, save_manifest
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.nodes import ClientConfig, CoordinatorConfig, StoreConfig, WorkerConfig
from livestage.protocol.quorum import get_host
from livestage.provisioning.credentials import (
    AUTHORITY_DIRECTORY,
    ETCD_AUTHORITY_DIRECTORY,
    list_authority_names,
    list_credentials,
    list_removed_credentials,
)
from livestage.provisioning.etcd_config import (
    ETCD_CONFIG_NAME,
    create_etcd_store,
    write_etcd_config,
    write_etcd_member_list,
)
from livestage.provisioning.etcd_revocations import (
    revoke_etcd_keys,
    write_etcd_revocation_list,
)
from livestage.provisioning.fleet_config import (
    FleetConfig,
    FleetCoordinator,
    FleetWorker,
    WorkerSettings,
    join_address,
    validate_fleet,
)
from livestage.provisioning.obsolete_keys import (
    copy_obsolete_keys,
    record_added_keys,
    record_key_hosts,
    record_key_ids,
    withdraw_credentials,
)
from livestage.storage.files import LocalFileSystem, lock_directory, sync_paths
from livestage.storage.initial_snapshot import check_initial_snapshot, has_initial_snapshot_digest
from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE, SnapshotReader
from livestage.transport.certificates import CertificateAuthority, get_tls_paths
from livestage.transport.identity import CertificateRole
from livestage.transport.issuer import ISSUER_NAME

__all__ = [
    "Fleet",
    "FleetConfig",
    "FleetCoordinator",
    "FleetWorker",
    "WorkerSettings",
    "check_new_fleet",
    "create_fleet",
    "load_applied_fleet",
    "update_fleet",
    "write_coordinator_list",
    "write_founding_coordinators",
    "write_worker_list",
]

MANIFEST_NAME = "manifest.json"
FLEET_NAME = "fleet.toml"
APPLIED_FLEET_PATH = f"{AUTHORITY_DIRECTORY}/applied-fleet.toml"
"""A second copy, since users edit `FLEET_NAME` in place. The directory of an earlier release has none."""
_RELATIVE_TLS = get_tls_paths(Path())


@dataclass(frozen=True)
class Fleet:
    """Paths of the configuration files, which `protocol.config_files.load_config` reads."""

    directory: Path
    client_config_path: Path
    coordinator_config_paths: dict[str, Path]
    worker_config_paths: dict[str, Path]
    etcd_config_paths: dict[str, Path]
    """By coordinator. Run etcd in that file's directory, the first time with `ETCD_NEW_CONFIG_NAME`."""


def check_new_fleet(directory: Path, fleet: FleetConfig) -> None:
    """Raise unless `create_fleet` can write `fleet` into `directory` without replacing a file."""
    validate_fleet(fleet)
    for name in (
        AUTHORITY_DIRECTORY,
        ETCD_AUTHORITY_DIRECTORY,
        MANIFEST_NAME,
        FLEET_NAME,
        *fleet.client_names,
    ):
        if (directory / name).exists():
            raise InvalidInputError(
                f"{directory / name} exists, and a new fleet never replaces files: choose another "
                "output directory, or use --update to add workers to an existing fleet"
            )
    if (directory / "nodes").is_dir() and any((directory / "nodes").glob("*/*.key")):
        raise InvalidInputError(f"{directory / 'nodes'} already has keys: choose another output directory")


def create_fleet(directory: Path, manifest: JobManifest, fleet: FleetConfig) -> Fleet:
    """Write a new fleet into `directory`, which may exist but must not hold a fleet."""
    directory = directory.absolute()
    check_new_fleet(directory, fleet)
    LocalFileSystem(directory)  # Creates it durably, with mode 0700.
    authorities = {
        name: CertificateAuthority.create(directory / name) for name in list_authority_names(fleet)
    }
    writer, initial_snapshot = _NodeWriter(directory, manifest, fleet), manifest.config.initial_snapshot
    save_manifest(directory / MANIFEST_NAME, manifest)
    for coordinator in fleet.coordinators:
        writer.write_coordinator(coordinator, None if initial_snapshot is None else Path(initial_snapshot))
    for worker in fleet.workers:
        writer.write_worker(worker)
    for name in fleet.client_names:
        writer.write_operator(name)
    credentials = list_credentials(directory, fleet)
    for credential in credentials:
        credential.issue_certificate(authorities[credential.authority_name])
    authority_directories = [directory / name for name in authorities]
    _publish_fleet(directory, fleet, [*authority_directories, *(item.directory for item in credentials)])
    return _get_paths(directory, fleet)


def load_applied_fleet(directory: Path) -> FleetConfig:
    """Return the fleet for which the files in `directory` were written."""
    path = directory / APPLIED_FLEET_PATH
    return load_config(path if path.exists() else directory / FLEET_NAME, FleetConfig)


def update_fleet(
    directory: Path, fleet: FleetConfig, reissued_names: Sequence[str] = (), is_for_restore: bool = False
) -> list[str]:
    """Write the nodes and operators that `fleet` adds or changes, and return their names.

    The coordinators get the new lists of workers and of obsolete keys. Only `reissued_names`, and names
    with a new role, have their keys replaced.
    A change of the coordinators reaches the job only through `CoordinatorChange`, or through a restore.
    """
    directory = directory.absolute()
    validate_fleet(fleet)
    previous, previous_name = load_applied_fleet(directory), f"the fleet in {directory}"
    for field in ("store", "external_store", "data_root", "max_pending_batches"):
        if getattr(fleet, field) != getattr(previous, field):
            raise InvalidInputError(
                f"{field} differs from {previous_name}: an update changes only nodes and operators"
            )
    changed_names = sorted({item.name for item in set(fleet.coordinators) ^ set(previous.coordinators)})
    advice = "or pass --for-restore if all of their disks are lost"
    if len(changed_names) > 1 and not is_for_restore:
        raise InvalidInputError(
            f"coordinators differs from {previous_name} in {changed_names}: change one at a time, {advice}"
        )
    if set(fleet.coordinators).isdisjoint(previous.coordinators) and not is_for_restore:
        raise InvalidInputError(
            f"coordinators differs from {previous_name} in its only entry: add another one first, {advice}"
        )
    credentials = list_credentials(directory, fleet)
    fleet_names = {credential.name for credential in credentials}
    if unknown_names := set(reissued_names) - fleet_names:
        raise InvalidInputError(f"reissue = {sorted(unknown_names)}: not a node or operator of the fleet")
    manifest = load_manifest(directory / MANIFEST_NAME)
    writer = _NodeWriter(directory, manifest, fleet)
    unchanged_workers = set(previous.workers) if fleet.worker_defaults == previous.worker_defaults else set()
    names = {worker.name for worker in fleet.workers if worker not in unchanged_workers}
    added_names = {item.name for item in list_removed_credentials(directory, fleet, previous)}
    removed = list_removed_credentials(directory, previous, fleet)
    replaced = [item for item in list_credentials(directory, previous) if item.name in reissued_names]
    added_coordinators = [item for item in fleet.coordinators if item not in previous.coordinators]
    initial_snapshot = _find_initial_snapshot(directory, manifest) if added_coordinators else None
    added_names.update(item.name for item in added_coordinators)  # Their certificates name the host.
    reissued_names = [*reissued_names, *added_names]
    names.update(reissued_names)
    credentials = [credential for credential in credentials if credential.name in names]
    with lock_directory(directory / AUTHORITY_DIRECTORY):  # Excludes a step of a renewal.
        load_authority = functools.cache(CertificateAuthority.load)
        for credential in credentials:
            if credential.name in reissued_names:
                load_authority(directory / credential.authority_name).check_validity()
        record_key_ids(directory, list_credentials(directory, previous))
        record_key_hosts(directory, set(previous.coordinators) - set(fleet.coordinators))
        withdraw_credentials(directory, replaced, removed, fleet_names)
        revoke_etcd_keys(directory, [item.name for item in replaced])
        for name in added_names.intersection(worker.name for worker in fleet.workers):
            _delete_coordinator_files(directory / "nodes" / name)
        for credential in credentials:
            authority = load_authority(directory / credential.authority_name)
            if credential.name in reissued_names:
                credential.issue_certificate(authority)
            else:
                credential.update_files(authority)
        for credential in list_credentials(directory, fleet):  # Earlier releases wrote no issuer.
            is_present = credential.role is CertificateRole.COORDINATOR and credential.directory.exists()
            if is_present and credential.update_issuer(load_authority(directory / AUTHORITY_DIRECTORY)):
                credentials.append(credential)
        for coordinator in added_coordinators:
            writer.write_coordinator(coordinator, initial_snapshot, is_added=True)
        for worker in fleet.workers:
            if worker.name in names:
                writer.write_worker(worker)
        for name in names.intersection(fleet.client_names):
            writer.write_operator(name)
        worker_names = [worker.name for worker in fleet.workers]
        if worker_names != [worker.name for worker in previous.workers]:
            write_worker_list(_get_paths(directory, fleet), worker_names)
        for path in _get_paths(directory, fleet).coordinator_config_paths.values():
            _set_config_key(path, "clients", list(fleet.client_names))
            _set_config_key(path, "fleet_coordinators", [item.name for item in fleet.coordinators])
            _set_config_key(path, "remote_workers", list(_list_remote_workers(fleet)))
        joinable_names = set(reissued_names).difference(item.name for item in previous.coordinators)
        record_added_keys(directory, [item for item in credentials if item.name in joinable_names])
        copy_obsolete_keys(directory, [directory / "nodes" / item.name for item in fleet.coordinators])
        if added_coordinators or any(item.authority_name == ETCD_AUTHORITY_DIRECTORY for item in replaced):
            write_etcd_revocation_list(directory, [item.name for item in fleet.coordinators])
        _publish_fleet(directory, fleet, [credential.directory for credential in credentials])
    return list(dict.fromkeys(credential.name for credential in credentials))


def _delete_coordinator_files(node_directory: Path) -> None:
    """A worker can take the name, and so the directory, of a former coordinator."""
    for pattern in (
        "etcd*.key",
        "etcd*.crt",
        "etcd*.yaml",
        "coordinator.toml",
        ISSUER_NAME,
        INITIAL_SNAPSHOT_FILE,
    ):
        for path in node_directory.glob(pattern):
            path.unlink()


def _find_initial_snapshot(directory: Path, manifest: JobManifest) -> Path | None:
    """Return an intact copy of the job's `initial_snapshot`. Another file can have taken its path."""
    if manifest.config.initial_snapshot is None:
        return None
    paths = sorted(directory.glob(f"nodes/*/{INITIAL_SNAPSHOT_FILE}"))
    if has_initial_snapshot_digest(manifest):
        paths.append(Path(manifest.config.initial_snapshot))
    problems: list[str] = []
    paths_by_checksum: dict[bytes, Path] = {}
    for path in paths:
        try:
            paths_by_checksum[check_initial_snapshot(path, manifest)] = path
        except LivestageError as error:
            problems.append(f". {error}")
        if paths_by_checksum and has_initial_snapshot_digest(manifest):
            break
    if len(paths_by_checksum) > 1:
        names = list(map(str, paths_by_checksum.values()))
        raise InvalidInputError(f"the initial snapshots {names} differ: delete the damaged one")
    if not paths_by_checksum:
        raise InvalidInputError(
            f"a new coordinator needs the job's initial_snapshot: copy {INITIAL_SNAPSHOT_FILE} from a "
            f"coordinator's node directory into {directory / 'nodes'}/NAME/{''.join(problems)}"
        )
    return next(iter(paths_by_checksum.values()))


def _list_remote_workers(fleet: FleetConfig) -> tuple[str, ...]:
    """Coordinators on several hosts need no such list to know that the fleet has several."""
    hosts = {get_host(coordinator.get_endpoint().address) for coordinator in fleet.coordinators}
    workers = fleet.workers if len(hosts) == 1 else ()
    return tuple(item.name for item in workers if get_host(join_address(item.host, item.port)) not in hosts)


def write_worker_list(fleet: Fleet, worker_names: Sequence[str]) -> None:
    """Set `workers` in each coordinator's configuration, and keep its other keys."""
    for path in fleet.coordinator_config_paths.values():
        _set_config_key(path, "workers", worker_names)


def write_sqlite_path(directory: Path, fleet: FleetConfig) -> None:
    """Point the coordinators at the SQLite file of `directory`, which can be a copy or have been moved."""
    store = _get_sqlite_store(directory.absolute(), fleet)
    for path in _get_paths(directory, fleet).coordinator_config_paths.values():
        _set_config_key(path, "store", {"kind": store.kind, "path": store.path})


def _get_sqlite_store(directory: Path, fleet: FleetConfig) -> StoreConfig:
    # The path is absolute, so that moving one coordinator's directory cannot give it a store of its own.
    return StoreConfig(kind="sqlite", path=str(Path(fleet.data_root or directory) / "metadata.sqlite"))


def write_coordinator_list(directory: Path, fleet: FleetConfig) -> None:
    """Set the coordinators in the files of workers, operators and etcd, and keep their other keys.

    A coordinator's own list stays: it applies only to a copy of the store from before the first change.
    Its etcd endpoints change, since a restore on empty disks has no stored ones.
    """
    paths = _get_paths(directory, fleet)
    endpoints = [coordinator.get_endpoint() for coordinator in fleet.coordinators]
    client_paths = [directory / name / "client.toml" for name in fleet.client_names]
    for path in (*client_paths, *paths.worker_config_paths.values()):
        _set_config_key(path, "coordinators", endpoints)
    for coordinator in fleet.coordinators if fleet.has_own_etcd else ():
        if (path := paths.coordinator_config_paths[coordinator.name]).exists():
            urls = create_etcd_store(coordinator, fleet.coordinators).endpoints
            _set_config_key(path, "store", tomllib.loads(path.read_text())["store"] | {"endpoints": urls})
    etcd_directories = [path.parent for path in paths.etcd_config_paths.values() if path.exists()]
    for etcd_directory in etcd_directories:
        write_etcd_member_list(etcd_directory, fleet.coordinators)
    sync_directories(etcd_directories)


def write_founding_coordinators(directory: Path, fleet: FleetConfig) -> None:
    """Make the coordinators of `fleet` start a job together on empty disks, and keep their other keys."""
    for path in _get_paths(directory, fleet).coordinator_config_paths.values():
        _set_config_key(path, "coordinators", [item.get_endpoint() for item in fleet.coordinators])
        _set_config_key(path, "is_added", False)
    write_coordinator_list(directory, fleet)


def _set_config_key(path: Path, key: str, value: object) -> None:
    """The node's directory may have been moved to its machine."""
    if path.exists() and (document := tomllib.loads(path.read_text())).get(key) != value:
        save_config(path, document | {key: value})
        sync_paths([path, path.parent])


def sync_directories(directories: Iterable[Path]) -> None:
    """Sync these directories, their files and their entries in their parents."""
    sync_paths({path for item in set(directories) for path in (item.parent, item, *item.iterdir())})


def _publish_fleet(directory: Path, fleet: FleetConfig, written_directories: Sequence[Path]) -> None:
    """Sync the written files, then the fleet file. A job cannot restart without its keys and manifest."""
    sync_directories(written_directories)
    sync_paths([directory / MANIFEST_NAME])
    record_key_ids(directory, list_credentials(directory, fleet))
    for path in (directory / APPLIED_FLEET_PATH, directory / FLEET_NAME):
        save_config(path, fleet)
        sync_paths([path, path.parent])


def _get_paths(directory: Path, fleet: FleetConfig) -> Fleet:
    nodes = directory / "nodes"
    coordinator_names = [coordinator.name for coordinator in fleet.coordinators]
    return Fleet(
        directory=directory,
        client_config_path=directory / fleet.operators[0] / "client.toml",
        coordinator_config_paths={name: nodes / name / "coordinator.toml" for name in coordinator_names},
        worker_config_paths={worker.name: nodes / worker.name / "worker.toml" for worker in fleet.workers},
        etcd_config_paths={
            name: nodes / name / ETCD_CONFIG_NAME for name in coordinator_names if fleet.has_own_etcd
        },
    )


class _NodeWriter:
    def __init__(self, directory: Path, manifest: JobManifest, fleet: FleetConfig) -> None:
        self._directory = directory
        self._manifest = manifest
        self._fleet = fleet
        self._endpoints = tuple(coordinator.get_endpoint() for coordinator in fleet.coordinators)

    def write_operator(self, name: str) -> None:
        directory = self._directory / name
        directory.mkdir(exist_ok=True)
        save_config(directory / "client.toml", ClientConfig(tls=_RELATIVE_TLS, coordinators=self._endpoints))

    def write_worker(self, worker: FleetWorker) -> None:
        directory = self._create_node_directory(worker.name)
        settings = {
            field: value
            for source in (self._fleet.worker_defaults, worker)
            for field in WorkerSettings.__struct_fields__
            if (value := getattr(source, field)) is not None
        }
        settings.setdefault(
            "host_worker_count", sum(other.host == worker.host for other in self._fleet.workers)
        )
        config = WorkerConfig(
            name=worker.name,
            address=join_address(worker.host, worker.port),
            manifest=MANIFEST_NAME,
            data_directory=self._get_data_directory(worker.name),
            tls=_RELATIVE_TLS,
            coordinators=self._endpoints,
            **settings,
        )
        save_config(directory / "worker.toml", config)

    def write_coordinator(
        self, coordinator: FleetCoordinator, initial_snapshot: Path | None, is_added: bool = False
    ) -> None:
        name = coordinator.name
        directory = self._create_node_directory(name)
        if initial_snapshot is not None and initial_snapshot != directory / INITIAL_SNAPSHOT_FILE:
            with SnapshotReader(initial_snapshot) as reader:
                reader.copy_to_file(directory / INITIAL_SNAPSHOT_FILE)  # Replay needs it.
            check_initial_snapshot(directory / INITIAL_SNAPSHOT_FILE, self._manifest)
        if self._fleet.has_own_etcd:
            members, data_directory = self._fleet.coordinators, f"{self._get_data_directory(name)}-etcd"
            store = write_etcd_config(directory, coordinator, members, self._manifest.job_id, data_directory)
        else:
            store = self._fleet.external_store or _get_sqlite_store(self._directory, self._fleet)
        config = CoordinatorConfig(
            name=name,
            manifest=MANIFEST_NAME,
            data_directory=self._get_data_directory(name),
            listen_host=coordinator.listen_host,
            max_pending_batches=self._fleet.max_pending_batches,
            workers=tuple(worker.name for worker in self._fleet.workers),
            remote_workers=_list_remote_workers(self._fleet),
            clients=self._fleet.client_names,
            tls=_RELATIVE_TLS,
            coordinators=self._endpoints,
            store=store,
            is_added=is_added,
        )
        save_config(directory / "coordinator.toml", config)

    def _create_node_directory(self, name: str) -> Path:
        directory = self._directory / "nodes" / name
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        shutil.copyfile(self._directory / MANIFEST_NAME, directory / MANIFEST_NAME)
        return directory

    def _get_data_directory(self, name: str) -> str:
        return "data" if self._fleet.data_root is None else f"{self._fleet.data_root.rstrip('/')}/{name}"
