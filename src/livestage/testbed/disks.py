"""Changes to a node's data directory between two of its starts."""

import contextlib
import os
import random
import shutil
from pathlib import Path
from typing import Literal

DiskMode = Literal["keep", "empty", "stale", "corrupt"]

_FLIPS_PER_FILE = 3


def copy_disk(source: Path, target: Path) -> None:
    """Replace `target` with a copy of `source`, whose node may be running and deleting files."""
    erase_disk(target)
    target.mkdir(parents=True)
    for path in sorted(source.rglob("*")):
        copy = target / path.relative_to(source)
        with contextlib.suppress(FileNotFoundError):
            if path.is_dir():
                copy.mkdir()
            else:
                shutil.copyfile(path, copy)


def erase_disk(directory: Path) -> None:
    if directory.exists():
        shutil.rmtree(directory)


def corrupt_disk(directory: Path, generator: random.Random) -> None:
    """Invert a few bytes in every file."""
    for path in sorted(directory.rglob("*")):
        if not path.is_file():
            continue
        size = path.stat().st_size
        with path.open("r+b") as file:
            for offset in generator.sample(range(size), min(size, _FLIPS_PER_FILE)):
                (value,) = os.pread(file.fileno(), 1, offset)
                os.pwrite(file.fileno(), bytes([value ^ 0xFF]), offset)
