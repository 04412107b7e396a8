"""Gives every process that runs model code one seed for `hash()`, and so one order of a set of strings.

`forward` of Gemma 3 iterates over such a set, and a stage takes earlier stages' results in call order.
"""

import os
import sys

HASH_SEED_VARIABLES = {"PYTHONHASHSEED": "0"}


def has_fixed_hash_seed() -> bool:
    return not sys.flags.hash_randomization


def restart_with_fixed_hash_seed() -> None:
    """Execute this process's command line again, unless the environment already has a seed."""
    if (environment := HASH_SEED_VARIABLES | dict(os.environ)) != dict(os.environ):
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)
