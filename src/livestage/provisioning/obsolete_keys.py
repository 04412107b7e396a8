"""Records the certificates that an update of the fleet withdraws, for the coordinators to revoke."""

import contextlib
import itertools
import time
from collections.abc import Collection, Container
from pathlib import Path

from msgspec.structs import replace

from livestage.protocol.api import ObsoleteKeysRequest
from livestage.protocol.config_files import load_config, save_config
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.revocations import (
    OBSOLETE_KEYS_FILE,
    ObsoleteKeys,
    format_key_cutoff,
    format_key_id,
    get_revoked_name,
)
from livestage.protocol.text import format_names
from livestage.provisioning.credentials import AUTHORITY_DIRECTORY, Credential
from livestage.provisioning.etcd_revocations import record_etcd_key_hosts, record_etcd_keys
from livestage.provisioning.fleet_config import FleetConfig, FleetCoordinator
from livestage.provisioning.probe import open_operator_client
from livestage.storage.files import sync_paths
from livestage.transport.certificates import MAX_CLOCK_SKEW, get_tls_paths, read_certificates

STATUS_TIMEOUT_S = 5.0
"""It outlasts an election. A fleet that is not running delays the command by this much."""
_REVOCATION_TIMEOUT_S = 60.0
_KEY_IDS_PATH = f"{AUTHORITY_DIRECTORY}/key-ids.toml"
"""By name. Once a coordinator has moved, `NAME@HOST` also has the ids of its keys for an earlier host."""


def withdraw_credentials(
    directory: Path, replaced: Collection[Credential], removed: Collection[Credential], names: Container[str]
) -> None:
    """Record the key ids durably. Call it before the certificates are overwritten.

    `names` are those of the new fleet. A removed key with one of them has a successor, and so is replaced.
    """
    previous = _load_obsolete_keys(directory)
    removed_ids = _add_key_ids(directory, previous.removed, removed)
    reused_ids = [key_id for key_id in removed_ids if get_revoked_name(key_id) in names]
    keys = ObsoleteKeys(
        _add_key_ids(directory, (*previous.replaced, *reused_ids), replaced),
        tuple(key_id for key_id in removed_ids if key_id not in reused_ids),
    )
    withdrawn = {*keys.replaced, *keys.removed}
    keys = replace(keys, added=tuple(key_id for key_id in previous.added if key_id not in withdrawn))
    if keys != previous:
        _save_obsolete_keys(directory, keys)


def record_added_keys(directory: Path, credentials: Collection[Credential]) -> None:
    """Call it once `credentials` have new certificates. A joined worker can have had one of their names."""
    previous = _load_obsolete_keys(directory)
    key_ids = [entries[-1] for entries in _collect_key_ids(directory, credentials).values()]
    if key_ids:
        _save_obsolete_keys(directory, replace(previous, added=(*previous.added, *key_ids)))


def send_obsolete_keys(directory: Path, fleet: FleetConfig) -> list[str]:
    """Make the running job revoke the recorded keys. Return a message about those that stay valid, if any."""
    keys = _load_obsolete_keys(directory)
    if keys == ObsoleteKeys():
        return []
    try:
        with open_operator_client(directory, fleet, STATUS_TIMEOUT_S) as client:
            client.get_status()
            client.timeout_s = _REVOCATION_TIMEOUT_S
            response = client.store_obsolete_keys(
                ObsoleteKeysRequest(keys.replaced, keys.removed, keys.added)
            )
    except LivestageError as error:
        return [
            f"The job has not confirmed the change: {error}. Old keys stay valid until you repeat "
            f"`livestage init --update` while it runs, or copy {OBSOLETE_KEYS_FILE} from "
            f"{directory / AUTHORITY_DIRECTORY} to each coordinator, beside its node.crt."
        ]
    conditions = (
        (response.replaced, "has its new files, or has left its stage"),
        (response.removed, "is drained, or is no longer a coordinator"),
    )
    return [
        f"The job still needs {format_names(names)}. Each old key is revoked once its node {condition}."
        for names, condition in conditions
        if names
    ]


def copy_obsolete_keys(directory: Path, coordinator_directories: Collection[Path]) -> None:
    if (path := directory / AUTHORITY_DIRECTORY / OBSOLETE_KEYS_FILE).exists():
        for target in filter(Path.exists, coordinator_directories):
            save_config(target / OBSOLETE_KEYS_FILE, load_config(path, ObsoleteKeys))
            sync_paths([target / OBSOLETE_KEYS_FILE, target])


def record_key_ids(directory: Path, credentials: Collection[Credential]) -> None:
    """Keep the ids of each name's keys with the authority, since its directory can be moved away or lost."""
    by_host = {key: entries for key, entries in _load_key_ids(directory).items() if "@" in key}
    _save_key_ids(directory, _collect_key_ids(directory, credentials) | by_host)
    record_etcd_keys(directory, credentials)


def record_key_hosts(directory: Path, coordinators: Collection[FleetCoordinator]) -> None:
    """Call it with the previous entries of changed `coordinators`, before their new keys are issued."""
    key_ids = _load_key_ids(directory)
    assigned = {entry for key, entries in key_ids.items() if "@" in key for entry in entries}
    for item in coordinators:
        entries = [entry for entry in key_ids.get(item.name, ()) if entry not in assigned]
        key_ids.setdefault(f"{item.name}@{item.host}", []).extend(entries)
        _save_key_ids(directory, key_ids)
    record_etcd_key_hosts(directory, coordinators)


def withdraw_moved_keys(directory: Path, coordinators: Collection[FleetCoordinator]) -> None:
    """Withdraw the keys that `coordinators` have on other hosts."""
    hosts, previous = {item.name: item.host for item in coordinators}, _load_obsolete_keys(directory)
    moved: list[str] = []
    for key, entries in _load_key_ids(directory).items():
        name, _, host = key.partition("@")
        if host and hosts.get(name, host) != host:
            moved += [entry for entry in entries if entry not in previous.replaced]
    if moved:
        _save_obsolete_keys(directory, replace(previous, replaced=(*previous.replaced, *moved)))


def _load_obsolete_keys(directory: Path) -> ObsoleteKeys:
    path = directory / AUTHORITY_DIRECTORY / OBSOLETE_KEYS_FILE
    return load_config(path, ObsoleteKeys) if path.exists() else ObsoleteKeys()


def _save_obsolete_keys(directory: Path, keys: ObsoleteKeys) -> None:
    save_config(path := directory / AUTHORITY_DIRECTORY / OBSOLETE_KEYS_FILE, keys)
    sync_paths([path, path.parent])


def _load_key_ids(directory: Path) -> dict[str, list[str]]:
    path = directory / _KEY_IDS_PATH
    recorded = load_config(path, dict[str, str | list[str]]) if path.exists() else {}
    return {key: [value] if isinstance(value, str) else value for key, value in recorded.items()}


def _save_key_ids(directory: Path, key_ids: dict[str, list[str]]) -> None:
    save_config(path := directory / _KEY_IDS_PATH, key_ids)
    sync_paths([path, path.parent])


def _add_key_ids(
    directory: Path, key_ids: tuple[str, ...], credentials: Collection[Credential]
) -> tuple[str, ...]:
    return tuple(dict.fromkeys(itertools.chain(key_ids, *_collect_key_ids(directory, credentials).values())))


def _collect_key_ids(directory: Path, credentials: Collection[Credential]) -> dict[str, list[str]]:
    """Return all key ids of each name. Rewriting a moved directory issues a key, and the old one stays valid.

    Earlier releases recorded no key ids, so a name whose certificate is gone gets a cutoff instead.
    """
    recorded = _load_key_ids(directory)
    key_ids: dict[str, list[str]] = {}
    for credential in (item for item in credentials if item.authority_name == AUTHORITY_DIRECTORY):
        entries = key_ids[credential.name] = recorded.get(credential.name, [])
        with contextlib.suppress(InvalidInputError):
            certificate = read_certificates(get_tls_paths(credential.directory).certificate)[0]
            if (key_id := format_key_id(credential.name, certificate.serial_number)) not in entries:
                entries.append(key_id)
    if unrecorded_names := [name for name, entries in key_ids.items() if not entries]:
        time.sleep(1)  # Certificates count whole seconds, and all earlier ones must precede the cutoff.
        cutoff = int(time.time() - MAX_CLOCK_SKEW.total_seconds())
        key_ids |= {name: [format_key_cutoff(name, cutoff)] for name in unrecorded_names}
    return key_ids
