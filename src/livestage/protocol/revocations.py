"""The entries of the revocation list: a name, the key id of one certificate, or a cutoff for older ones."""

import functools

import blake3
import msgspec
from msgspec import Struct

from livestage.protocol.digests import DIGEST_SIZE

REVOCATION_LEASE_S = 20.0
"""A node serves batches and state for this long after it last knew that its list was current."""
OBSOLETE_KEYS_FILE = "obsolete-keys.toml"
"""Beside a coordinator's certificate."""


class ObsoleteKeys(Struct, frozen=True):
    """The key ids that `init --update` has withdrawn."""

    replaced: tuple[str, ...] = ()
    removed: tuple[str, ...] = ()
    """Each stays valid while its name is still a coordinator, or a member of a stage."""
    added: tuple[str, ...] = ()
    """Valid keys of the names that it has added or reissued. Each replaces the key of a joined worker."""


class RevocationList(Struct, frozen=True, array_like=True):
    entries: tuple[str, ...] = ()
    tag: bytes = b""
    """A digest of `entries`, keyed like that of a witness. It is empty if they are."""


@functools.lru_cache(maxsize=4)
def sign_revocations(entries: tuple[str, ...], key: bytes) -> RevocationList:
    if not (entries and key):
        return RevocationList(entries)
    digest = blake3.blake3(msgspec.msgpack.encode({"revoked": entries}), key=key).digest(DIGEST_SIZE)
    return RevocationList(entries, digest)


def format_key_id(name: str, serial_number: int) -> str:
    return f"{name}#{serial_number % (1 << 64):016x}"


def format_key_cutoff(name: str, unix_time: int) -> str:
    """Return the entry for all certificates of `name` whose validity starts before `unix_time`."""
    return f"{name}#before-{unix_time}"


def is_before_cutoff(entry: str, name: str, unix_time: int) -> bool:
    entry_name, _, cutoff = entry.partition("#before-")
    return entry_name == name and cutoff.isdecimal() and unix_time < int(cutoff)


def get_revoked_name(entry: str) -> str:
    return entry.partition("#")[0]


def is_key_id(entry: str) -> bool:
    return "#" in entry
