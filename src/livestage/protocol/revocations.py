"""The entries of the revocation list: a name, for all its certificates, or the key id of one certificate."""

from msgspec import Struct

REVOCATION_LEASE_S = 20.0
"""A coordinator serves batches and state for this long after it last knew that its list was current."""
OBSOLETE_KEYS_FILE = "obsolete-keys.toml"
"""Beside a coordinator's certificate."""


class ObsoleteKeys(Struct, frozen=True):
    """The key ids that `init --update` has withdrawn."""

    replaced: tuple[str, ...] = ()
    removed: tuple[str, ...] = ()
    """Each stays valid while its name is still a coordinator, or a member of a stage."""


def format_key_id(name: str, serial_number: int) -> str:
    return f"{name}#{serial_number % (1 << 64):016x}"


def get_revoked_name(entry: str) -> str:
    return entry.partition("#")[0]


def is_key_id(entry: str) -> bool:
    return "#" in entry
