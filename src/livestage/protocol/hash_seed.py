"""Selects the seed for `hash()`, and so the order of a set of strings, with which a job's model code runs.

`forward` of Gemma 3 iterates over such a set, and a stage takes earlier stages' results in call order.
"""

import os
from collections.abc import Mapping

from livestage.protocol.errors import InvalidInputError

HASH_SEED_VARIABLE = "PYTHONHASHSEED"
"""Also the key of the seed in a manifest's fingerprint."""
_STARTUP_VALUE = os.environ.get(HASH_SEED_VARIABLE, "")
"""Read before any model is imported, since a `seed_everything` function assigns the variable to no effect."""


def get_process_hash_seed() -> str:
    """The operator's number has precedence over 0, because trained weights can depend on it."""
    return str(int(_STARTUP_VALUE)) if _STARTUP_VALUE.isdecimal() else "0"


def get_job_hash_seed(fingerprint: Mapping[str, str]) -> str:
    """A revision of an earlier release may have recorded none, and then has each host's."""
    return fingerprint.get(HASH_SEED_VARIABLE, get_process_hash_seed())


def check_hash_seed(fingerprint: Mapping[str, str]) -> None:
    """Raise `InvalidInputError` unless model code in this process has the job's seed."""
    check_recorded_hash_seed(fingerprint.get(HASH_SEED_VARIABLE), "the job")


def check_recorded_hash_seed(expected: str | None, source: str) -> None:
    """`expected` is `None` if `source`, a job or a snapshot, has recorded no seed."""
    if expected not in (None, actual := get_process_hash_seed()):
        raise InvalidInputError(
            f"{HASH_SEED_VARIABLE} is {actual}, but {source} has {expected}, which orders sets differently; "
            f"run this command with {HASH_SEED_VARIABLE}={expected}"
        )
