"""Where a source is: a path or a URL. This module does not import pyarrow."""

import os
import re
import urllib.parse
from dataclasses import dataclass
from pathlib import Path

import xxhash

from livestage.protocol.errors import InvalidInputError

URL_SCHEMES = ("s3", "kafka", "prometheus+http", "prometheus+https", "python")
SOURCE_HELP = "A CSV, Parquet or JSON lines file, a directory of them, a URL, or - for standard input."


@dataclass(frozen=True)
class SourceUrl:
    """It has no credentials, so messages may show it."""

    scheme: str
    address: str
    path: str
    """Without the first and the last slash."""
    parameters: dict[str, str]

    def __str__(self) -> str:
        return f"{self.scheme}://{self.address}/{self.path}".rstrip("/")

    @property
    def name(self) -> str:
        """Names the data and not its server, so that another address does not feed it twice."""
        if query := self.parameters.get("query"):
            return f"prometheus-{xxhash.xxh32_hexdigest(query.encode())}"
        return self.path.rpartition("/")[2] or self.address


Location = Path | SourceUrl


def parse_location(text: str | os.PathLike[str]) -> Location:
    """No error repeats a part of the URL that may be a credential."""
    if not (match := re.fullmatch(r"(?s)([a-z][a-z0-9+]*)://([^/?]*)([^?]*)\??(.*)", os.fspath(text))):
        return Path(text)
    scheme, address, path, query = match.groups()
    if scheme not in URL_SCHEMES:
        raise InvalidInputError(f"the source's scheme is {scheme!r}, expected one of {list(URL_SCHEMES)}")
    host = r"([\w.-]+|\[[0-9a-fA-F:.]+\])(:[0-9]{1,5})?"
    if not re.fullmatch(rf"{host}(,{host})*", address) or ("@" in path and ":" in address):
        raise InvalidInputError(
            f"expected {scheme}://NAME[:PORT]/... without a user or a password. Credentials come from the "
            "environment"
        )
    # A plus sign stays, since it is part of regular expressions and of UTC offsets.
    pairs = urllib.parse.parse_qsl(query.replace("+", "%2B"), keep_blank_values=True)
    names = ["query", "start", "delay"] if scheme.startswith("prometheus") else []
    if len(parameters := dict(pairs)) < len(pairs) or not parameters.keys() <= set(names):
        raise InvalidInputError(f"a {scheme}:// URL takes only the parameters {names}, each at most once")
    return SourceUrl(scheme, address, path.strip("/"), parameters)
