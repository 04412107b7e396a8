"""Runs `livestage feed` again, from the job's cursor, after the job was restored from a backup."""

import functools
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from livestage.cli.options import create_client
from livestage.feed.notices import print_notice

POLL_INTERVAL_S = 0.5


def restart_after_restore(command: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        from livestage.client.session import compute_deadline
        from livestage.feed.submission import JobRestoredError

        source = arguments["source"] or arguments["data"] or "-"
        while True:
            try:
                return command(**arguments)
            except JobRestoredError:
                if source == "-" or Path(source).is_fifo():  # It cannot repeat its rows.
                    raise
                print_notice("the job has lost acknowledged data. The feed continues once it is restored")
                deadline = compute_deadline(arguments["timeout"])
                with create_client(arguments["config"], arguments["timeout"]) as client:
                    # On empty disks the job starts again, and a batch would begin a second history.
                    while client.get_status().tail == 0:
                        if time.monotonic() > deadline:
                            raise
                        time.sleep(POLL_INTERVAL_S)

    return run_command
