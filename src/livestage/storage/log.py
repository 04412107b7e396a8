"""The commit log: `manifest.json`, segments of (commit record, batch), and an optional base snapshot.

Read one with `LogReader.open_directory(path)`. Write a copy with
`LogWriter(LocalFileSystem(path), manifest, "")` and `append_entries`.
"""

from livestage.storage.log_format import (
    BASE_SNAPSHOT_FILE,
    LOG_DIRECTORY,
    LogDamageError,
    LogEntry,
    compute_genesis_hash,
)
from livestage.storage.log_reader import LogReader
from livestage.storage.log_writer import LogWriter

__all__ = [
    "BASE_SNAPSHOT_FILE",
    "LOG_DIRECTORY",
    "LogDamageError",
    "LogEntry",
    "LogReader",
    "LogWriter",
    "compute_genesis_hash",
]
