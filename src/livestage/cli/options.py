"""Options that several commands share, and the client that they configure."""

import enum
import re
from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from livestage.protocol.errors import InvalidInputError

if TYPE_CHECKING:
    from livestage.client import Client
    from livestage.protocol.nodes import ClientConfig

CONFIG_VARIABLE = "LIVESTAGE_CONFIG"
CLIENT_CONFIG_NAME = "client.toml"

ConfigOption = Annotated[
    Path | None,
    typer.Option(
        "--config",
        "-c",
        envvar=CONFIG_VARIABLE,
        show_default=False,
        help="The operator's client.toml, or a directory that has it. Default: the current directory.",
    ),
]
"""Use as `config: ConfigOption = None`, and pass the value to `create_client`."""
WindowJobOption = Annotated[
    Path | None,
    typer.Option("--job", metavar="JOB.toml", help="The job file, if its model is a WindowModel."),
]
WorkDirectoryOption = Annotated[
    Path | None,
    typer.Option(exists=True, file_okay=False, help="Where to put temporary snapshots and steps."),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]


class Store(enum.StrEnum):
    ETCD = "etcd"
    SQLITE = "sqlite"


def parse_steps(option: str, text: str, allowed: range) -> range:
    match = re.fullmatch(r"([0-9]{1,18})(?:-([0-9]{1,18}))?", text)
    steps = range(int(match[1]), int(match[2] or match[1]) + 1) if match else range(0)
    if not (steps and steps[0] in allowed and steps[-1] in allowed):
        raise InvalidInputError(
            f"{option} {text!r}: expected STEP or FIRST-LAST, from {allowed.start} to {allowed.stop - 1}"
        )
    return steps


def load_client_config(path: Path | None) -> "ClientConfig":
    """Load `path`, which is a file, the operator's directory, or the directory that `init` wrote."""
    from livestage.protocol.config_files import load_config
    from livestage.protocol.nodes import ClientConfig

    path = path or Path()
    for candidate in (path, path / CLIENT_CONFIG_NAME, path / "operator" / CLIENT_CONFIG_NAME):
        if candidate.is_file():
            return load_config(candidate, ClientConfig)
    raise InvalidInputError(
        f"no client configuration at {str(path.absolute())!r}: set --config or {CONFIG_VARIABLE} to the "
        f"operator's {CLIENT_CONFIG_NAME}, which `livestage init` and `livestage cluster up` write"
    )


def create_client(path: Path | None, timeout_s: float | None = 30.0) -> "Client":
    from livestage.client import Client

    return Client(load_client_config(path), timeout_s)


def require_option(requirement: str, is_met: bool, options: Mapping[str, object]) -> None:
    if not is_met and (names := [name for name, value in options.items() if value is not None]):
        raise InvalidInputError(f"{names[0]} needs {requirement}")
