"""Structured logs, one JSON object per line, and the abort that follows a broken invariant."""

import contextlib
import os
import queue
import sys
import threading
import time
import traceback
from typing import NoReturn, TextIO

import msgspec

MAX_QUEUED_LINES = 10_000
FLUSH_TIMEOUT_S = 1.0
ABORT_EXIT_CODE = 70


class EventLog:
    """Writes on its own thread, so that a slow disk or a full pipe never blocks the event loop."""

    def __init__(self, node_name: str, stream: TextIO) -> None:
        self._node_name = node_name
        self._stream = stream
        self._lines: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._dropped_line_count = 0
        self._thread = threading.Thread(target=self._write_lines, name="log", daemon=True)
        self._thread.start()

    def log_event(self, event: str, **fields: object) -> None:
        if self._lines.qsize() >= MAX_QUEUED_LINES:
            self._dropped_line_count += 1
            return
        if self._dropped_line_count:
            fields["dropped_line_count"], self._dropped_line_count = self._dropped_line_count, 0
        self._lines.put(format_event(event, {"node": self._node_name, **fields}))

    def close(self) -> None:
        self._lines.put(None)
        self._thread.join(FLUSH_TIMEOUT_S)

    def _write_lines(self) -> None:
        while (line := self._lines.get()) is not None:
            with contextlib.suppress(OSError, ValueError):
                self._stream.write(line)
                self._stream.flush()


def format_event(event: str, fields: dict[str, object]) -> str:
    values = {name: value.hex() if isinstance(value, bytes) else value for name, value in fields.items()}
    record = {"time": round(time.time(), 4), "event": event, **values}
    try:
        return msgspec.json.encode(record, enc_hook=str).decode() + "\n"
    except (TypeError, ValueError):
        return msgspec.json.encode({name: ascii(value) for name, value in record.items()}).decode() + "\n"


def abort_process(error: BaseException) -> NoReturn:
    """Log `error` and exit at once. No cleanup runs, because the protocol state may be inconsistent."""
    try:
        sys.stderr.write(
            format_event("fatal_error", {"traceback": "".join(traceback.format_exception(error))})
        )
        sys.stderr.flush()
    finally:
        os._exit(ABORT_EXIT_CODE)
