"""Records the certificates that an update of the fleet withdraws, for the coordinators to revoke."""

import contextlib
import itertools
import time
from collections.abc import Collection
from pathlib import Path

from livestage.protocol.config_files import load_config, save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.revocations import OBSOLETE_KEYS_FILE, ObsoleteKeys, format_key_cutoff, format_key_id
from livestage.provisioning.credentials import AUTHORITY_DIRECTORY, Credential
from livestage.provisioning.etcd_revocations import record_etcd_keys
from livestage.storage.files import sync_paths
from livestage.transport.certificates import MAX_CLOCK_SKEW, get_tls_paths, read_certificates

_KEY_IDS_PATH = f"{AUTHORITY_DIRECTORY}/key-ids.toml"


def withdraw_credentials(
    directory: Path, replaced: Collection[Credential], removed: Collection[Credential]
) -> None:
    """Record the key ids durably. Call it before the certificates are overwritten."""
    path = directory / AUTHORITY_DIRECTORY / OBSOLETE_KEYS_FILE
    previous = load_config(path, ObsoleteKeys) if path.exists() else ObsoleteKeys()
    keys = ObsoleteKeys(
        _add_key_ids(directory, previous.replaced, replaced),
        _add_key_ids(directory, previous.removed, removed),
    )
    if keys != previous:
        save_config(path, keys)
        sync_paths([path, path.parent])


def copy_obsolete_keys(directory: Path, coordinator_directories: Collection[Path]) -> None:
    if (path := directory / AUTHORITY_DIRECTORY / OBSOLETE_KEYS_FILE).exists():
        for target in filter(Path.exists, coordinator_directories):
            save_config(target / OBSOLETE_KEYS_FILE, load_config(path, ObsoleteKeys))
            sync_paths([target / OBSOLETE_KEYS_FILE, target])


def record_key_ids(directory: Path, credentials: Collection[Credential]) -> None:
    """Keep the ids of each name's keys with the authority, since its directory can be moved away or lost."""
    save_config(path := directory / _KEY_IDS_PATH, _collect_key_ids(directory, credentials))
    sync_paths([path, path.parent])
    record_etcd_keys(directory, credentials)


def _add_key_ids(
    directory: Path, key_ids: tuple[str, ...], credentials: Collection[Credential]
) -> tuple[str, ...]:
    return tuple(dict.fromkeys(itertools.chain(key_ids, *_collect_key_ids(directory, credentials).values())))


def _collect_key_ids(directory: Path, credentials: Collection[Credential]) -> dict[str, list[str]]:
    """Return all key ids of each name. Rewriting a moved directory issues a key, and the old one stays valid.

    Earlier releases recorded no key ids, so a name whose certificate is gone gets a cutoff instead.
    """
    path = directory / _KEY_IDS_PATH
    recorded = load_config(path, dict[str, str | list[str]]) if path.exists() else {}
    key_ids: dict[str, list[str]] = {}
    for credential in (item for item in credentials if item.authority_name == AUTHORITY_DIRECTORY):
        value = recorded.get(credential.name, [])
        entries = key_ids[credential.name] = [value] if isinstance(value, str) else value
        with contextlib.suppress(InvalidInputError):
            certificate = read_certificates(get_tls_paths(credential.directory).certificate)[0]
            if (key_id := format_key_id(credential.name, certificate.serial_number)) not in entries:
                entries.append(key_id)
    if unrecorded_names := [name for name, entries in key_ids.items() if not entries]:
        time.sleep(1)  # Certificates count whole seconds, and all earlier ones must precede the cutoff.
        cutoff = int(time.time() - MAX_CLOCK_SKEW.total_seconds())
        key_ids |= {name: [format_key_cutoff(name, cutoff)] for name in unrecorded_names}
    return key_ids
