"""The `--every` option of several commands."""

import signal
import sys
import time
from collections.abc import Callable

from livestage.protocol.errors import InvalidInputError, LivestageError

RETRY_DELAY_S = 60.0


def run_periodically(run_once: Callable[[], None], every_s: float | None) -> None:
    """Without `every_s`, call `run_once` once. With it, only an error that would recur ends the calls."""
    from livestage.client import AccessDeniedError
    from livestage.storage.files import DirectoryLockedError

    # Unwind on SIGTERM, which deletes temporary files and releases pins.
    signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))
    while True:
        start_time, delay_s = time.monotonic(), every_s
        try:
            run_once()
        except (LivestageError, OSError) as error:
            is_permanent = isinstance(error, InvalidInputError | AccessDeniedError | PermissionError)
            if every_s is None or (is_permanent and not isinstance(error, DirectoryLockedError)):
                raise
            print(f"error: {error}", file=sys.stderr)
            delay_s = min(every_s, RETRY_DELAY_S)
        if delay_s is None:
            return
        time.sleep(max(0.0, start_time + delay_s - time.monotonic()))
