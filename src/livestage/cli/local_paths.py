"""Refuses a URL in every path argument and option of a command."""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any

import typer

from livestage.protocol.paths import parse_local_path


def require_local_paths(app: typer.Typer) -> None:
    """Wrap each command of `app`. A parameter that accepts URLs must have another type than `Path`."""
    for command in app.registered_commands:
        if command.callback is not None:
            command.callback = _add_path_check(command.callback)


def _add_path_check(callback: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(callback)
    def run_checked(**arguments: Any) -> Any:
        for name, value in arguments.items():
            for item in value if isinstance(value, list | tuple) else [value]:
                if isinstance(item, Path):
                    parse_local_path(item, name)
        return callback(**arguments)

    return run_checked
