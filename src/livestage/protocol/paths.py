"""The rule that a URL is never a local path."""

import os
import re
from pathlib import Path

from livestage.protocol.errors import InvalidInputError

_URL_START_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*:(?:/|\Z)")
"""A scheme of RFC 3986. `Path` has already reduced the two slashes after it to one."""


def parse_local_path(value: str | os.PathLike[str], name: str) -> Path:
    """Return `value` as a path, or raise if it is a URL. `name` is that of the parameter."""
    path = Path(value)
    if _URL_START_PATTERN.match(str(path)):
        url = f"{path.parts[0]}//{'/'.join(path.parts[1:])}"
        raise InvalidInputError(
            f"{name} = {url!r} is a URL, expected a local path. Copy remote files with their own tools. A "
            f"local path that starts with {path.parts[0]!r} must be absolute"
        )
    return path
