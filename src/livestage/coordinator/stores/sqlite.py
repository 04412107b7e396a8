"""The metadata store in a SQLite file, shared by the coordinators of one host.

A process that is frozen while it holds SQLite's write lock blocks all the others. So the commit does not
sync under the lock (`synchronous=NORMAL`). Instead every transaction, a read too, syncs the write-ahead log
after its commit and before its answer. No caller learns of a value that a power loss could undo.

SQLite before 3.51.3 can lose a commit that races with another connection's checkpoint (the "WAL-reset bug").
So automatic checkpoints are off, and each checkpoint runs under the write lock.
"""

import contextlib
import os
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from livestage.coordinator.stores.base import AsyncioStore, StoreUnavailableError
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.metadata import Transaction, TransactionResult
from livestage.protocol.nodes import StoreConfig

FORMAT_VERSION = 1
BUSY_TIMEOUT_S = 1.0
CHECKPOINT_BYTES = 4 << 20


class SqliteStore(AsyncioStore):
    def __init__(self, config: StoreConfig, job_id: str) -> None:
        super().__init__(job_id)
        if config.path is None:
            raise InvalidInputError("store.path is missing: kind = 'sqlite' needs the path of its file")
        self._path = Path(config.path).resolve()
        self._wal_path = Path(f"{self._path}-wal")
        self._connection: sqlite3.Connection | None = None
        self._inode: int | None = None
        self._wal_inode: int | None = None
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        try:
            self._executor.submit(self._open_connection).result()
        except (sqlite3.Error, OSError) as error:
            # Coordinators start together. One that finds the file locked opens it on its first attempt.
            if getattr(error, "sqlite_errorcode", 0) & 0xFF != sqlite3.SQLITE_BUSY:
                raise InvalidInputError(f"store.path = {config.path!r}: {error}") from None

    async def close(self) -> None:
        await super().close()
        await self._loop.run_in_executor(self._executor, self._close_connection)
        self._executor.shutdown()

    async def _attempt_transaction(self, transaction: Transaction) -> TransactionResult:
        try:
            return await self._loop.run_in_executor(self._executor, self._run_transaction, transaction)
        except (sqlite3.Error, OSError) as error:
            raise StoreUnavailableError(f"{self._path}: {error}") from None

    def _open_connection(self) -> sqlite3.Connection:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        with contextlib.suppress(FileExistsError):
            self._path.touch(0o600, exist_ok=False)  # SQLite gives its other files the same mode.
        self._inode = _read_inode(self._path)
        connection = sqlite3.connect(self._path, timeout=BUSY_TIMEOUT_S, isolation_level=None)
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(connection.close)
            (version,) = connection.execute("PRAGMA user_version").fetchone()
            if version not in (0, FORMAT_VERSION):
                raise InvalidInputError(
                    f"{self._path}: format version = {version}: expected {FORMAT_VERSION}"
                )
            connection.execute("PRAGMA journal_mode=WAL")
            connection.execute("PRAGMA synchronous=NORMAL")
            connection.execute("PRAGMA wal_autocheckpoint=0")
            connection.execute(f"PRAGMA journal_size_limit={CHECKPOINT_BYTES}")
            connection.execute(
                "CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL)"
            )
            if version == 0:
                connection.execute(f"PRAGMA user_version={FORMAT_VERSION}")
            self._wal_inode = _read_inode(self._wal_path)
            _sync_path(self._path.parent)
            cleanup.pop_all()
        self._connection = connection
        return connection

    def _close_connection(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _run_transaction(self, transaction: Transaction) -> TransactionResult:
        if (_read_inode(self._path), _read_inode(self._wal_path)) != (self._inode, self._wal_inode):
            self._close_connection()  # A coordinator that starts now would use another file.
        connection = self._connection or self._open_connection()
        is_write = bool(transaction.puts or transaction.deletes)
        if is_write and self._wal_path.stat().st_size > CHECKPOINT_BYTES:
            self._run_checkpoint(connection)
        connection.execute("BEGIN IMMEDIATE" if is_write else "BEGIN")
        with connection:
            is_applied = all(
                connection.execute(
                    "SELECT CAST(value AS BLOB) FROM entries WHERE key = ?", [self._encode_key(key)]
                ).fetchone()
                == (None if expected is None else (expected,))
                for key, expected in transaction.compares.items()
            )
            if is_applied:
                for key, value in transaction.puts.items():
                    connection.execute("REPLACE INTO entries VALUES (?, ?)", [self._encode_key(key), value])
                for key in transaction.deletes:
                    connection.execute("DELETE FROM entries WHERE key = ?", [self._encode_key(key)])
            values = {
                self._decode_key(key): value
                for key_prefix in transaction.reads
                for key, value in connection.execute(
                    # One flipped bit in a row's header turns a blob into text.
                    "SELECT key, CAST(value AS BLOB) FROM entries WHERE key >= ? AND key < ? ORDER BY key",
                    self._get_key_range(key_prefix),
                )
            }
        _sync_path(self._wal_path)
        return TransactionResult(is_applied, values)

    def _run_checkpoint(self, connection: sqlite3.Connection) -> None:
        """A connection cannot checkpoint inside its own transaction, so a second one does."""
        connection.execute("BEGIN IMMEDIATE")
        with connection, contextlib.closing(sqlite3.connect(self._path, timeout=BUSY_TIMEOUT_S)) as other:
            other.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchone()


def _read_inode(path: Path) -> int | None:
    try:
        return path.stat().st_ino
    except FileNotFoundError:
        return None


def _sync_path(path: Path) -> None:
    """SQLite locks the database and its `-shm` file only, so closing this descriptor releases no lock."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fdatasync(descriptor)
    finally:
        os.close(descriptor)
