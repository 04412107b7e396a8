"""Starts processes with the seed that `protocol.hash_seed` selects."""

import os
import re
import sys

from livestage.protocol.hash_seed import HASH_SEED_VARIABLE, get_process_hash_seed


def _list_interpreter_arguments() -> list[str]:
    """Return this process's arguments without -E, -I and -R, with which Python ignores `PYTHONHASHSEED`."""
    arguments, remaining = [], iter(sys.orig_argv[1:])
    for argument in remaining:
        if argument == "--check-hash-based-pycs":
            arguments += [argument, next(remaining)]
            continue
        if not (match := re.fullmatch(r"-(?=\w)([^cmWX]*)([cmWX]?)(.*)", argument, re.DOTALL)):
            return [*arguments, argument, *remaining]
        flags, option, value = match.groups()
        flags = re.sub("[ER]", "", flags).replace("I", "sP")  # -I equals -EsP.
        arguments += [f"-{flags}{option}{value}"] if flags or option else []
        arguments += [next(remaining)] if option and not value else []
        if option in ("c", "m"):
            break
    return [*arguments, *remaining]


def _ignores_hash_seed() -> bool:
    return _list_interpreter_arguments() != sys.orig_argv[1:]


def has_hash_seed(seed: str) -> bool:
    """Return whether this interpreter started with `seed`, so that a fork has it too."""
    if _ignores_hash_seed():
        return False
    return seed == get_process_hash_seed() and (seed != "0") == bool(sys.flags.hash_randomization)


def restart_with_fixed_hash_seed() -> None:
    """Execute this process's command line again, unless the interpreter already has a seed."""
    if os.environ.get(HASH_SEED_VARIABLE) != (seed := get_process_hash_seed()) or _ignores_hash_seed():
        environment = {
            name: value
            for name, value in os.environ.items()
            if not (sys.flags.ignore_environment and name.startswith("PYTHON"))
        }
        environment[HASH_SEED_VARIABLE] = seed
        os.execve(sys.executable, [sys.executable, *_list_interpreter_arguments()], environment)
