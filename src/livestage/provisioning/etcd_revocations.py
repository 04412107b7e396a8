"""The certificate revocation list of etcd, with the keys of removed coordinators and reissued keys.

etcd reads the list at each handshake, and compares only serial numbers. So the list outlasts a renewal.
"""

import contextlib
import datetime
from collections.abc import Collection
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from msgspec import Struct

from livestage.protocol.config_files import load_config, replace_file, save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.text import format_names
from livestage.provisioning.credentials import (
    ETCD_AUTHORITY_DIRECTORY,
    ETCD_CLIENT_PREFIX,
    ETCD_MEMBER_PREFIX,
    Credential,
)
from livestage.provisioning.etcd_config import ETCD_REVOCATION_LIST_NAME, enable_revocation_list
from livestage.provisioning.fleet_config import FleetCoordinator
from livestage.storage.files import sync_paths
from livestage.transport.certificates import VALIDITY, CertificateAuthority, get_tls_paths, read_certificates

_RECORD_PATH = f"{ETCD_AUTHORITY_DIRECTORY}/serial-numbers.toml"
_UNRECORDED_PREFIX = "unrecorded-"


class _SerialNumbers(Struct):
    """By coordinator, in hexadecimal. A name without any has certificates that were never recorded."""

    valid: dict[str, list[str]] = {}
    revoked: dict[str, list[str]] = {}
    hosts: dict[str, str] = {}
    """By serial number: the host for which a key was issued, recorded when its coordinator moves.

    `unrecorded-NAME` stands for the keys without a known number. Its host is empty once NAME has left it.
    """


def record_etcd_keys(directory: Path, credentials: Collection[Credential]) -> None:
    """Record the certificates in all node directories, since an earlier release can have removed a name."""
    names = {item.name for item in credentials if item.authority_name == ETCD_AUTHORITY_DIRECTORY}
    if not (names and (directory / ETCD_AUTHORITY_DIRECTORY).is_dir()):
        return
    names.update(path.parent.name for path in directory.glob(f"nodes/*/{ETCD_MEMBER_PREFIX}*.crt"))
    record = _load_record(directory)
    for name in sorted(names):
        numbers = set(record.valid.get(name, ()))
        for prefix in (ETCD_MEMBER_PREFIX, ETCD_CLIENT_PREFIX):
            path = get_tls_paths(directory / "nodes" / name, prefix).certificate
            with contextlib.suppress(InvalidInputError):
                numbers.add(f"{read_certificates(path)[0].serial_number:x}")
        numbers.difference_update(record.revoked.get(name, ()))
        if numbers or name not in record.revoked:
            record.valid[name] = sorted(numbers)
    _save_record(directory, record)


def list_etcd_key_owners(directory: Path) -> set[str]:
    return set(_load_record(directory).valid)


def revoke_etcd_keys(directory: Path, names: Collection[str]) -> None:
    """Mark the recorded keys of `names` as revoked, for the next `write_etcd_revocation_list`."""
    record = _load_record(directory)
    for name in record.valid.keys() & set(names):
        record.revoked.setdefault(name, []).extend(record.valid.pop(name))
        _save_record(directory, record)


def record_etcd_key_hosts(directory: Path, coordinators: Collection[FleetCoordinator]) -> None:
    """Call it with the previous entries of changed `coordinators`, before their new keys are issued."""
    record = _load_record(directory)
    hosts = {number: item.host for item in coordinators for number in record.valid.get(item.name, ())}
    hosts |= {
        _UNRECORDED_PREFIX + item.name: item.host
        for item in coordinators
        if record.valid.get(item.name) == []
    }
    if hosts:
        record.hosts = hosts | record.hosts
        _save_record(directory, record)


def revoke_moved_etcd_keys(directory: Path, coordinators: Collection[FleetCoordinator]) -> set[str]:
    """Mark the keys that `coordinators` have on other hosts as revoked, and return their owners."""
    record, names = _load_record(directory), set()
    for item in coordinators:
        for number in list(record.valid.get(item.name, ())):
            if record.hosts.get(number, item.host) != item.host:
                record.valid[item.name].remove(number)
                record.revoked.setdefault(item.name, []).append(number)
                names.add(item.name)
        if record.hosts.get(_UNRECORDED_PREFIX + item.name, "") not in ("", item.host):
            record.hosts[_UNRECORDED_PREFIX + item.name] = ""
            names.add(item.name)
    if names:
        _save_record(directory, record)
    return names


def write_etcd_revocation_list(directory: Path, coordinator_names: Collection[str]) -> None:
    """Write the list, unless it is empty, beside the authority and into each coordinator's directory."""
    numbers = [int(item, 16) for items in _load_record(directory).revoked.values() for item in items]
    if not numbers:
        return
    authority_directory = directory / ETCD_AUTHORITY_DIRECTORY
    content = _encode_revocation_list(CertificateAuthority.load(authority_directory), numbers)
    targets = [authority_directory, *(directory / "nodes" / name for name in coordinator_names)]
    for target in filter(Path.exists, targets):
        replace_file(target / ETCD_REVOCATION_LIST_NAME, content)
        sync_paths([target / ETCD_REVOCATION_LIST_NAME, target])
        enable_revocation_list(target)


def describe_etcd_revocation(directory: Path, names: Collection[str]) -> list[str]:
    """Return what the operator must do so that etcd refuses the revoked keys of `names`."""
    record, messages = _load_record(directory), []
    revoked = record.revoked
    if listed_names := sorted(name for name in names if revoked.get(name)):
        messages.append(
            f"To revoke the old etcd keys of {format_names(listed_names)}, copy {ETCD_REVOCATION_LIST_NAME} "
            f"and etcd*.yaml from {directory / 'nodes'}/NAME to each coordinator, and restart the etcd "
            "members one at a time (docs/security.md#revoking-a-coordinator)."
        )
    if unrecorded_names := sorted(
        name for name in names if revoked.get(name) == [] or record.hosts.get(_UNRECORDED_PREFIX + name) == ""
    ):
        messages.append(
            f"{directory} has no record of the old etcd certificates of {format_names(unrecorded_names)}. "
            "etcd revokes only by serial number, so they are NOT revoked. Run `livestage renew` now: its "
            "third step ends them (docs/security.md#renewing-certificates)."
        )
    return messages


def _encode_revocation_list(authority: CertificateAuthority, serial_numbers: Collection[int]) -> bytes:
    now = datetime.datetime.now(datetime.UTC)
    builder = x509.CertificateRevocationListBuilder().issuer_name(authority.certificate.subject)
    builder = builder.last_update(now).next_update(now + VALIDITY)
    for serial_number in serial_numbers:
        entry = x509.RevokedCertificateBuilder().serial_number(serial_number).revocation_date(now)
        builder = builder.add_revoked_certificate(entry.build())
    return builder.sign(authority.key, hashes.SHA256()).public_bytes(serialization.Encoding.DER)


def _load_record(directory: Path) -> _SerialNumbers:
    path = directory / _RECORD_PATH
    return load_config(path, _SerialNumbers) if path.exists() else _SerialNumbers()


def _save_record(directory: Path, record: _SerialNumbers) -> None:
    save_config(path := directory / _RECORD_PATH, record)
    sync_paths([path, path.parent])
