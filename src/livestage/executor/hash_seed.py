"""Starts processes with the seed that `protocol.hash_seed` selects."""

import os
import sys

from livestage.protocol.hash_seed import HASH_SEED_VARIABLE, get_process_hash_seed


def has_hash_seed(seed: str) -> bool:
    """Return whether this interpreter started with `seed`, so that a fork has it too."""
    return seed == get_process_hash_seed() and (seed != "0") == bool(sys.flags.hash_randomization)


def restart_with_fixed_hash_seed() -> None:
    """Execute this process's command line again, unless the environment already has a seed."""
    if os.environ.get(HASH_SEED_VARIABLE) != (seed := get_process_hash_seed()):
        environment = os.environ | {HASH_SEED_VARIABLE: seed}
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)
